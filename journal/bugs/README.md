# Bugs

One file for each bug that was worked on: who found it, its cause, its fix and its test. The testers were models. [Known issues](../../docs/known-issues.md) lists those that are open.
What a file says is left before format 6 ended with [that format's writing](../rolling-upgrades.md#the-end-of-writing-format-5), and so did its test.

| Bug | What happened |
|---|---|
| [1](bug-01-long-phrase-beside-or.md) | A page misjudged a long phrase beside `OR` or `NOT` |
| [2](bug-02-sums-drop-matches.md) | `sum` and `count_by` dropped matches of a long phrase |
| [3](bug-03-count-of-no-instant.md) | A long search answered with a state that never existed |
| [4](bug-04-cut-trace-looks-whole.md) | A cut trace looked whole over HTTP/1.0 |
| [5](bug-05-outline-with-a-hole.md) | An outline with a hole ended as a whole 200 |
| [6](bug-06-expiry-repeats-traces.md) | With a retention, paging by trace listed traces twice |
| [7](bug-07-tool-calls.md) | `@tool` missed calls |
| [8](bug-08-ninth-branch.md) | The ninth branch of an `OR` of an alias lost hits |
| [9](bug-09-deleted-field-stays-known.md) | `unknown_fields` never forgot a field |
| [10](bug-10-doubles.md) | MCP and the command line changed the last digit of doubles |
| [11](bug-11-log-records-of-format-2.md) | Log records of format 2 were doubled by a resend, and `@event.name` missed them |
| [12](bug-12-drain-returns-too-soon.md) | `drain` returned while writers still put spans on the node |
| [13](bug-13-equal-log-records.md) | Equal log records were saved as one |
| [14](bug-14-folder-of-another-address.md) | One start under another address erased the ledger |
| [15](bug-15-late-retention.md) | A lifted retention came back, and destroyed spans |
| [16](bug-16-old-roster-makes-three-copies.md) | After growing to five nodes, a writer still made three copies |
| [17](bug-17-extents-stay-in-the-old-zone.md) | After zones were added, extents and voters stayed in the old one |
| [18](bug-18-fill-ins-share-a-zone.md) | With `--roles`, one zone could hold an extent's majority |
| [19](bug-19-old-disks-believed.md) | A sole voter, or a rolled-back majority, believed its disks |
| [20](bug-20-four-of-five.md) | Four of five went on with two old disks |
| [21](bug-21-late-and-broken-off-drains.md) | A late or broken-off drain left five ready nodes with three copies |
| [22](bug-22-drained-node-still-serves.md) | `drain` said that a serving node could be switched off |
| [23](bug-23-late-commit.md) | A write that got a 503 was committed later, over a newer copy |
| [24](bug-24-record-too-long-to-replay.md) | An acknowledged record was too long for any node to replay |
| [25](bug-25-replicas-ignored.md) | `--replicas` was ignored in silence |
| [26](bug-26-unsynced-snapshots.md) | A node was ready on snapshots that it had never synced |
| [27](bug-27-older-field-dropped.md) | Spans in an older protobuf field were dropped with a full success |
| [28](bug-28-one-phrase-freezes-nodes.md) | One phrase search froze two or three nodes |
| [29](bug-29-pattern-groups.md) | One pattern took a node of 1 GiB to 3 GiB |
| [30](bug-30-pattern-steps.md) | Compiling or running a pattern was one step |
| [31](bug-31-tail-lock.md) | A slow search held its tail's lock |
| [32](bug-32-refused-writes-pile-up-extents.md) | Refused writes piled up extents until memory ran out |
| [33](bug-33-cache-takes-the-ledgers-room.md) | The disk cache took the ledger's room, and the cluster stayed dead |
| [34](bug-34-names-of-one-span.md) | One request took a node of 1 GiB to 1.8 GiB |
| [35](bug-35-json-trees.md) | MCP calls of 128 KiB took a node to 2.1 GiB |
| [36](bug-36-giant-span-through-gateway.md) | Giant spans through a gateway took a node past its memory limit |
| [37](bug-37-long-service-name.md) | A long `service.name` was stored for each span |
| [38](bug-38-acknowledged-trace-unreadable.md) | An acknowledged trace could not be read |
| [39](bug-39-full-node-stays-ready.md) | A node whose disk was too full for its journal stayed ready |
| [40](bug-40-damaged-snapshot.md) | One damaged snapshot kept another node from recovering |
| [41](bug-41-crash-loop-keeps-voters-in-one-zone.md) | One node in a crash loop kept voters from spreading over zones |
| [42](bug-42-outage-throttles-writes.md) | Without the bucket, writes were refused after 42 MB |
| [43](bug-43-survivors-not-found.md) | `accept-loss` threw away what intact survivors held |
| [44](bug-44-log-over-checkpoint.md) | `accept-loss` destroyed flushed spans |
| [45](bug-45-resend-lost-with-its-copy.md) | A resend was lost with the copy that it repeated |
| [46](bug-46-missing-checkpoint.md) | `accept-loss` emptied a group whose checkpoint was missing, and stopped halfway at a corrupt one |
| [47](bug-47-error-as-listing.md) | An error inside a 200 was read as an empty listing |
| [48](bug-48-any-404.md) | Any 404 was read as "no such object" |
| [49](bug-49-flush-without-checkpoint.md) | `flush` succeeded though a checkpoint was lost |
| [50](bug-50-late-charter.md) | A late PUT of the charter locked a cluster out of its bucket |
| [51](bug-51-undo-loses-spans.md) | `restore --undo` lost flushed spans |
| [52](bug-52-backup-ruined.md) | A backup was ruined beside a restore, or by a late DELETE |
| [53](bug-53-restore-beside-earlier-release.md) | `restore` took the bucket from a running cluster of an earlier release |
| [54](bug-54-mistyped-second-store.md) | A mistyped second store URL was adopted |
| [55](bug-55-second-store-unwatched.md) | Only the first store was watched |
| [56](bug-56-rescue-by-export.md) | The rescue by `export --since` got nothing out, or too little |
| [57](bug-57-restoring-one-team.md) | The recipe for one team imported nothing, or stripped live spans |
| [58](bug-58-repair-after-a-loss.md) | After a loss, one missing segment stopped a team's writes, and status counted too few |
| [59](bug-59-large-checkpoint.md) | `backup` never got a checkpoint that took over 4 s to read |
| [60](bug-60-deletion-without-bucket.md) | A cluster without its bucket acknowledged a team's deletion |
| [61](bug-61-slips-at-the-first-start.md) | A slip at the first start blocked later ones |
| [62](bug-62-dashed-region.md) | Hosts like `s3-eu-west-1.amazonaws.com` were signed for another region |
| [63](bug-63-journal-readable-by-all.md) | Every local user could read the journal |
| [64](bug-64-revoked-keys.md) | A revoked key still opened `/mcp` and gateways' doors |
| [65](bug-65-open-by-default.md) | Traffic between nodes, and the store of `up`, were open by default |
| [66](bug-66-token-in-the-log.md) | A store's error put the session token in the log |
| [67](bug-67-unrewritable-segments.md) | Deleted text stayed for good in a segment that took too much memory to rewrite |
| [68](bug-68-unfinished-and-late-uploads.md) | Deleted text stayed in unfinished uploads, or returned with a late one |
| [69](bug-69-slow-erasure.md) | A deleted team's text, and segments that expired in an outage, stayed longer than stated |
| [70](bug-70-export-refused.md) | An exported trace could be neither imported nor posted |
| [71](bug-71-import-exits-0.md) | `import` exited with 0 though spans were lost |
| [72](bug-72-sound-lines-dropped.md) | `import` dropped sound lines |
| [73](bug-73-paused-node.md) | One paused node hung the commands |
| [74](bug-74-long-searches.md) | The commands could not finish what the API answers |
| [75](bug-75-grpc-window-too-narrow.md) | The gRPC exporter dropped a large span from afar |
| [76](bug-76-page-shows-wrong-event.md) | The page showed the wrong event, marked what did not match, and changed numbers |
| [77](bug-77-pattern-freezes-the-page.md) | A pattern froze the page |
| [78](bug-78-missing-marks-and-labels.md) | The page left matches unmarked or out of sight, and had misleading labels |
| [79](bug-79-search-waits-for-itself.md) | A lone search waited behind itself |
| [80](bug-80-full-link.md) | A burst that filled the link to the store collapsed |
| [81](bug-81-seals-behind-merges.md) | A seal waited for its team's merge, and one stalled writer slowed all |
| [82](bug-82-work-before-the-door.md) | Searches that never reached a door slowed other teams up to 75x |
| [83](bug-83-small-writes.md) | A flood of small writes slowed other teams 2.9-5.9x |
| [84](bug-84-slow-downloads.md) | One slow download got other teams' reads refused |
| [85](bug-85-giant-replays.md) | Giant tails failed other teams' searches and writes |
| [86](bug-86-final-400-on-a-guess.md) | A count of 13 s got the final 400 for being too long |
| [87](bug-87-deletion-breaks-downloads.md) | Deleting any trace broke the download of others |
| [87](bug-87-count-starts-again.md) | A long count started again after any deletion |
| [88](bug-88-deleted-ids.md) | Lasting 503s once deleted ids filled a ledger group |
| [88](bug-88-floods-of-valid-searches.md) | A flood of valid searches slowed other teams past 2x |
| [88](bug-88-not-shown.md) | Late refusals, gaps after a failure and unreadable giant spans did not show |
| [88](bug-88-overload-leads.md) | Stalled uploads got other teams' slow requests closed |
| [88](bug-88-starved-nodes.md) | Starved nodes took each other for dead. Open: they save little of a flood |
| [88](bug-88-waits-of-a-count.md) | Each step of a count could wait 2 s |
| [89](bug-89-text-search-after-upgrade.md) | Text searches got 503s after the upgrade from 0.1.0 |
| [90](bug-90-dropped-tail-and-any-404.md) | A deflate body's tail was dropped, and `export` took any 404 for a deletion |
| [91](bug-91-store-url-cut-short.md) | A `?` or `#` in a store URL was cut off |
| [92](bug-92-replaced-nodes-answer.md) | Nodes that missed a `restore` went on acknowledging and answering |
| [93](bug-93-expired-during-a-stop.md) | After a stop, expired spans were served |
| [94](bug-94-revived-keys-and-lost-teams.md) | A loss revived revoked keys, and a lost team's objects stayed |
| [95](bug-95-decayed-backup.md) | `backup` trusted a copy that had decayed, and a damaged segment's 503 said to retry |
| [96](bug-96-status-counts.md) | The status counted deleted, expired and replaced spans |
| [97](bug-97-sigterm-cuts-requests.md) | SIGTERM cut requests after 10 s |
| [98](bug-98-two-machines-of-one-name.md) | Two machines of one name split the ledger |
| [99](bug-99-override-of-a-live-majority.md) | `accept-loss` overwrote a group that had a live majority |
| [100](bug-100-founders-groups-revived.md) | Two old disks started the founders' groups again |
| [101](bug-101-node-removed-unnamed.md) | `accept-loss --yes` removed a node that its report had not named |
| [102](bug-102-holders-spans-dropped.md) | With every voter lost, `accept-loss` dropped spans that all their holders had |
| [103](bug-103-read-error-deletes-journal.md) | One unreadable journal file had the later ones deleted |
| [104](bug-104-pages-of-two-copies.md) | Following MCP's `next` missed fields, and joined two copies of a value |
| [105](bug-105-grpc-final-error-after-pause.md) | After a pause, waiting gRPC exports got a final error |
| [106](bug-106-paging-stops-at-tied-starts.md) | Paging by trace ended in a 400 at tied start times |
| [107](bug-107-snippet-not-in-its-value.md) | `read_value` denied a snippet's own words |
| [108](bug-108-key-lost-with-its-reply.md) | A retried `key rotate` lost the new key |
| [109](bug-109-restart-without-seeds.md) | A node whose seeds were drained could not restart while the bucket was down |
| [110](bug-110-cut-reply.md) | The commands gave up on a reply that was cut |
| [111](bug-111-retry-of-damaged-segments.md) | Restarts kept a mended segment `damaged` |
| [112](bug-112-tears-and-rot.md) | A tear taken for damage, and rot for a tear |
| [113](bug-113-overlapping-stages.md) | Overlapping large requests got a team's other writes refused |
| [114](bug-114-final-400-after-a-pause.md) | A count got a final 400 because its node had been frozen |
| [115](bug-115-cursor-expires-early.md) | A cursor by trace got a 410 within seconds |
| [116](bug-116-ready-with-three-copies.md) | Five ready nodes kept a span in three copies |
| [117](bug-117-event-names-of-format-2.md) | `@event.name` missed some log records of format 2 |
| [118](bug-118-late-logs-in-an-outage.md) | Late log records got a 503 while the bucket was down |
| [119](bug-119-updates-starve.md) | Updates of one span with equal ends starved each other |
| [120](bug-120-replicas-refused-after-growth.md) | `--replicas` was accepted, and then refused after growth |
| [121](bug-121-field-cursor-skips-names.md) | The cursor of MCP's `list_fields` skipped names |
| [122](bug-122-votes-for-a-full-disk.md) | A node with a full disk was given votes that it could never take up |
| [123](bug-123-resend-after-a-given-up-segment.md) | A span that went with a damaged segment could not be sent again |
| [124](bug-124-folders-mixed-up-at-an-upgrade.md) | Folders that were mixed up at an upgrade lost spans |
| [125](bug-125-copy-of-the-bucket.md) | A node sealed into a copy of the bucket |
| [126](bug-126-damaged-deed.md) | One damaged deed stopped sealing, backups and restores |
| [127](bug-127-changes-before-forming.md) | A restored cluster acknowledged changes that an undo took back |
| [128](bug-128-dry-run-beside-a-merge.md) | A dry run of `restore` took merged segments for missing |
| [129](bug-129-moving-a-single-node.md) | A single node could not be moved |
| [130](bug-130-unready-for-new-votes.md) | All nodes failed `/readyz` while they could not take over votes |
| [131](bug-131-failing-uploads.md) | A node whose uploads all failed stayed ready |
| [132](bug-132-fifth-node.md) | A fifth node made the other four unready |
| [133](bug-133-empty-disk-in-an-outage.md) | A node with an empty disk exited during an outage of the bucket |
| [134](bug-134-flush-without-writes.md) | `flush` waited a minute for a bucket that refused only writes |
| [135](bug-135-runs-of-marks.md) | A run of combining marks took a node past its memory limit |
| [136](bug-136-work-that-earned-no-time.md) | A count of a thousand `TRACE(...)` conditions got 503s |
| [137](bug-137-spans-of-no-duration.md) | A large request of spans with no duration got a 413 |
| [138](bug-138-branches-outgrow-memory.md) | Hundreds of `@tool` branches got a 400 for memory |
| [139](bug-139-flush-before-strays.md) | After `accept-loss`, a flush left out the spans that were yet to be saved again |
| [140](bug-140-dropped-before-checkpoint.md) | Holders dropped an extent whose seal no checkpoint had |
| [141](bug-141-wide-windows-starve-siblings.md) | Wide HTTP/2 windows starved a connection's other uploads |
| [142](bug-142-resends-starve-updates.md) | Large resends starved the update of another span |
| [143](bug-143-clocks-behind-at-boot.md) | Clocks that were behind at the start switched retention off |
| [144](bug-144-trace-verdicts-expire.md) | Later pages judged `TRACE(...)` without the spans that had expired |
| [145](bug-145-export-crowds-itself-out.md) | `export` got its own downloads broken off |
| [146](bug-146-import-on-a-slow-uplink.md) | `import` gave up on an upload of over 75 s |
| [147](bug-147-page-freezes-on-many-matches.md) | The page froze on an array with many matches, and marked their siblings |
| [148](bug-148-dead-gateway-stops-expiry.md) | A single node's dead gateway stopped all expiry |
| [149](bug-149-timed-out-version-after-a-loss.md) | `accept-loss` put a timed-out version over an acknowledged one |
| [150](bug-150-lost-segment-locks-a-team.md) | After `accept-loss`, one lost segment made its whole team unreadable |
| [151](bug-151-up-forgets-its-bucket.md) | `up` forgot its bucket once the node folders were empty |
| [152](bug-152-deposed-leaders-log.md) | `accept-loss` believed the end of a deposed leader's log |
| [153](bug-153-second-loss-of-strays.md) | A second loss gave up strays that a remaining node still held |
| [154](bug-154-lost-deeds-of-a-restored-cluster.md) | With its last deeds lost, a restored cluster's bucket looked empty |
| [160](bug-160-last-seals-before-a-restore.md) | The rescue after a restore missed the last seals |
| [161](bug-161-refused-writes-after-a-loss.md) | `accept-loss` saved writes that had got a 401, and part of a request |
| [162](bug-162-held-spans-of-the-first-release.md) | From a checkpoint of 0.1.0, `accept-loss` dropped spans that all holders had |
| [163](bug-163-one-voter-after-a-loss.md) | `accept-loss` returned while one node was the only voter |
| [164](bug-164-throttle-refuses-searches-without-reads.md) | A throttling store got searches refused that read nothing |
| [165](bug-165-small-faults-of-the-commands.md) | Small faults of the commands |
| [166](bug-166-broad-trace-cursors.md) | The cursor of a `TRACE(...)` search got its 410 early |
| [167](bug-167-silence-hands-over-to-a-copy.md) | A pause or a drain handed the cluster to a copy of the bucket |
| [168](bug-168-slow-store-taken-for-a-full-link.md) | A slow store was taken for a full link |
| [169](bug-169-steady-writer-refused.md) | A steady writer was refused once another team searched |
| [170](bug-170-query-box-drops-line-breaks.md) | The page's query box dropped line breaks |
| [171](bug-171-slow-giant-downloads.md) | Two slow downloads of giant spans got other teams' reads refused |
| [176](bug-176-slow-clock-beside-a-dead-node.md) | One slow clock beside a dead node kept expired spans |
| [177](bug-177-retention-lifted-at-a-start.md) | A retention that was lifted during a start kept expired spans |
| [178](bug-178-ledger-charged-late.md) | A ledger's growth was charged up to 100 ms late |
| [186](bug-186-steady-slow-reader.md) | A steady slow reader was cut off |
| [187](bug-187-import-on-a-slow-uplink.md) | `import` gave up on a slow uplink |
| [188](bug-188-mcp-search-budget.md) | MCP's `search` passed its budget, and cut the match out of snippets |
| [189](bug-189-or-of-equalities.md) | An `OR` of equalities cost branches times matches |
| [190](bug-190-marks-differ-from-matches.md) | The page's marks were not always the node's matches |
| [191](bug-191-left-out-spans-never-copied.md) | Spans that were left out were never copied again |
| [192](bug-192-segment-put-back-revives-expired-spans.md) | Putting a segment back revived expired spans |
| [193](bug-193-paused-gateways-version-after-a-loss.md) | `accept-loss` put a paused gateway's version over an acknowledged one |
| [194](bug-194-no-roster-after-a-power-cut.md) | After a power cut, `accept-loss` took ledger nodes for lost holders |
| [195](bug-195-lost-strays-not-counted.md) | `accept-loss` gave up the strays of an earlier loss without counting them |
| [200](bug-200-slow-bucket-after-a-stop.md) | After a stop, a slow bucket let expired spans be kept, read and acknowledged |
| [201](bug-201-damaged-leaf.md) | A damaged leaf of deleted ids was not reported |
| [202](bug-202-slow-hold.md) | A cursor whose hold was slow got its 410 early |
| [210](bug-210-tool-under-nine-levels.md) | At nine levels of escapes, `@tool` depended on the prose beside the call |
| [211](bug-211-downloads-take-the-counts-disk.md) | A slow download got other teams' counts refused |
| [212](bug-212-deleted-text-in-a-downloads-file.md) | A deleted trace's text stayed in a slow download's file |
| [213](bug-213-long-slices-earn-no-time.md) | A request of giant words got 503s on a quiet cluster |
| [214](bug-214-idle-tls-connections.md) | Idle TLS connections took five times their allowance |
| [220](bug-220-full-link-on-thirty-nodes.md) | A burst on a full link still collapsed on thirty nodes |
| [230](bug-230-slow-upload-of-logs.md) | Log records that took over 4.7 s to upload got a 503 |
| [231](bug-231-flush-hints-a-useless-retry.md) | `flush` hinted at a retry for a missing segment |
| [232](bug-232-accept-loss-while-up-waits.md) | `accept-loss --dir` failed while `up` waited for it |
| [235](bug-235-paced-cutoff-jumps.md) | A clock that went from behind to ahead expired spans |
| [236](bug-236-late-command-behind-a-balancer.md) | Behind a load balancer, an abandoned `team delete` or `team retention` was carried out later |
| [237](bug-237-import-order-behind-a-balancer.md) | Behind a load balancer, `import`'s earlier copies replaced its later ones |
| [238](bug-238-revocation-not-in-the-bucket.md) | A restore undid a revocation that a node took without the bucket |
| [239](bug-239-giant-span-of-the-first-release.md) | A giant span of 0.1.0 could not be converted at 1 GiB |
| [240](bug-240-snippet-outside-nfc-is-quadratic.md) | The snippet of a long run outside NFC took quadratic time |
| [241](bug-241-download-outlasts-the-horizon.md) | A download of over 11 minutes was cut once its segments were rewritten |
| [242](bug-242-slow-reader-over-http2.md) | A steady slow reader was cut off over HTTP/2 |
| [243](bug-243-page-freezes-on-repeats.md) | The page froze on a value with many repeats |
| [244](bug-244-acknowledged-request-taken-for-refuted.md) | `accept-loss` dropped an acknowledged request that had an outdated version |
| [245](bug-245-deleted-text-beside-left-out-spans.md) | While spans were left out, deleted and expired ones stayed in the journals |
| [246](bug-246-longer-retention-beside-a-fast-clock.md) | A longer retention beside a dead node and a fast clock expired spans early |
| [247](bug-247-bucket-clock-behind-after-a-stop.md) | After a stop, a bucket whose clock was behind let expired spans be kept, read and acknowledged |
| [248](bug-248-missing-leaf-locks-a-team.md) | After `accept-loss`, a missing leaf of deleted ids stopped all reads of its team |
| [249](bug-249-tool-misses-input-and-output.md) | `@tool` missed the fields `input` and `output` of a tool's span |
| [255](bug-255-retention-set-beside-a-slow-clock.md) | A retention that was set beside a dead node and a slow clock kept spans too long |
| [256](bug-256-marks-ignore-where-signs-stand.md) | The page marked places that had a match's signs elsewhere, and misplaced long matches |
| [257](bug-257-store-list-claimed-before-founding.md) | A founder's list of store URLs is adopted before the others have shown it |
| [258](bug-258-fast-gateway-holds-up-reads.md) | A frozen gateway whose clock was ahead held up a single node's reads |
| [260](bug-260-revision-from-another-node.md) | After a 412 a command went to the next node, so `accept-loss --yes` removed a node that no report had named |
| [261](bug-261-late-try-undoes-a-resend.md) | A late try of `import` undid an exact resend after a seal |
| [262](bug-262-busy-span-holds-up-an-import.md) | One span that others kept rewriting held up a whole import |
| [270](bug-270-receipt-on-a-fill-in.md) | `accept-loss` dropped an acknowledged request whose receipt was on a fill-in |
| [271](bug-271-relist-races-a-salvage.md) | A segment that was put back before a second `accept-loss` cost an acknowledged span |
| [272](bug-272-bulk-resend-outranks-a-relisted-stray.md) | After a large resend of other spans, a second loss undid an acknowledged update |
| [280](bug-280-conversion-holds-two-tails.md) | Converting a giant unsealed span of 0.1.0 passed the memory limit |
| [301](bug-301-one-process-two-voters.md) | One process voted under two names |
| [302](bug-302-emptied-folder.md) | A node whose folder was emptied went on confirming spans |
| [303](bug-303-sealing-into-a-replica.md) | A running node sealed into a replica of the bucket |
| [304](bug-304-deleting-a-lagging-replicas-only-copies.md) | Nodes deleted the only copies that a lagging replica had |
| [305](bug-305-staging-on-a-copy-joins.md) | Nodes on a copy of the bucket joined the original cluster |
| [306](bug-306-drill-replaces-history.md) | A drill of `accept-loss` on a copy replaced the original's history |
| [307](bug-307-clone-with-a-live-url.md) | A clone whose list kept one live URL deleted the live cluster's segments |
| [308](bug-308-uncompleted-copy.md) | `backup` vouched for a copy that was never completed |
| [309](bug-309-backup-of-a-former-bucket.md) | `backup` of a former bucket claimed to have all that was saved |
| [310](bug-310-half-replaced-backup.md) | A killed backup had replaced part of the earlier one |
| [311](bug-311-backup-over-decay.md) | `backup` succeeded over decayed objects, and after a failed flush |
| [312](bug-312-write-from-before-a-pause.md) | A write that had timed out on a paused node undid a later version |
| [313](bug-313-chart-removes-undrained-pods.md) | Lowering the chart's `nodes` removed pods all at once, undrained |
| [314](bug-314-retention-set-while-clocks-are-ahead.md) | A retention that was set while most clocks were ahead erased all spans |
| [315](bug-315-wrong-date-at-a-start.md) | A wrong date for ten seconds at a start erased spans |
| [316](bug-316-notes-dated-by-one-clock.md) | One wrong clock destroyed annotations, or kept them past the retention |
| [317](bug-317-span-replaces-a-note.md) | A write-only key could destroy an annotation, and block later ones |
| [318](bug-318-restoring-one-team.md) | The recipe for restoring one team undid its newer annotations and updates |
| [319](bug-319-rescue-loses-removals.md) | The rescue of unsealed data lost removals of annotations |
| [320](bug-320-keys-judged-by-one-clock.md) | A key across teams was judged by the clock of the node that was asked |
| [321](bug-321-log-dated-by-one-clock.md) | The request log dropped all that a node with a slow clock served |
| [322](bug-322-expired-note-lists-a-trace-twice.md) | Pages by trace listed a trace twice when its annotation expired |
| [323](bug-323-marks-of-expired-notes.md) | Annotations that were saved again after they expired filled the ledger for good |
| [324](bug-324-lost-segment-of-expired-notes.md) | A lost segment of annotations blocked its team after all of it had expired |
| [325](bug-325-old-spans-taken-for-notes.md) | The upgrade hid spans of 0.2.0 that had the times of notes |
| [326](bug-326-dropped-notes-counted-as-saved.md) | Annotations that a deletion dropped were counted as saved |
| [327](bug-327-role-keys-after-a-slow-clock.md) | A role's keys expired unrenewed after a clock was behind |
| [328](bug-328-refused-version-after-a-loss.md) | After `accept-loss`, a version that got a 412 had destroyed a flushed span |
| [329](bug-329-deposed-leader-deletes.md) | A deposed leader deleted the segments that `accept-loss` had kept |
| [330](bug-330-records-behind-a-gap.md) | One bad bit destroyed the later batches of its extent |
| [331](bug-331-raw-records-erased-whole.md) | Deleting one trace erased other traces' spans that were kept raw |
| [332](bug-332-loss-trusts-lengths.md) | `accept-loss` reported no loss, and left a team without searches |
| [333](bug-333-lost-longer-retention.md) | If a longer retention was lost, the spans that were saved under it were destroyed |
| [334](bug-334-missing-founding-records.md) | A bucket without its founding records was lost to its cluster |
| [335](bug-335-import-of-refused-spans.md) | The plain `lost-and-found import` saved refused spans |
| [336](bug-336-loss-revives-expired-spans.md) | `accept-loss` brought expired spans back |
| [337](bug-337-search-without-awaited-spans.md) | A search gave a 200 without spans that waited for a damaged object |
| [338](bug-338-old-folder-after-a-move.md) | After a clean stop and a move of the bucket, an old folder passed for current |
| [339](bug-339-restore-passes-nodes-of-0-2.md) | `restore` took the bucket from running nodes of 0.2.0 |
| [340](bug-340-decay-that-the-store-notices.md) | Decay that the store notices passed for an outage |
| [341](bug-341-restore-trusts-a-marked-segment.md) | `restore` passed a segment that the cluster knew to be corrupt |
| [342](bug-342-undo-locks-out-0-2.md) | `restore --undo` left a bucket closed to 0.2.0 |
| [343](bug-343-imports-and-a-second-loss.md) | After a second loss, imported spans both stood and were listed |
| [344](bug-344-show-an-annotation.md) | `lost-and-found show` denied that an annotation was listed |
| [345](bug-345-snapshot-of-no-team.md) | A snapshot across teams could name no team |
| [346](bug-346-deletion-cuts-a-list.md) | A deletion cut a list, and the reply looked whole |
| [347](bug-347-table-mixes-copies.md) | An exported table mixed two copies of a span, and cut expiring texts |
| [348](bug-348-fields-of-several-snapshots.md) | `/v1/fields` across teams mixed snapshots |
| [349](bug-349-trace-twice-across-teams.md) | Pages across teams listed a trace twice after an expiry |
| [350](bug-350-mcp-misses-annotations.md) | MCP's `list_annotations` missed annotations between pages |
| [351](bug-351-forged-transcripts.md) | Typed text became messages and tool calls |
| [352](bug-352-dropped-repeats.md) | A transcript dropped what was not a repeat |
| [353](bug-353-dropped-results.md) | A transcript dropped results and refusals |
| [354](bug-354-transcript-order.md) | Transcripts were out of order, doubled calls and named wrong speakers |
| [355](bug-355-missing-tokens.md) | `@call` left out cached, reasoning and streamed tokens |
| [356](bug-356-missed-calls.md) | `@call` missed the calls of three set-ups |
| [357](bug-357-wrappers-as-calls.md) | Wrappers and cached answers counted as calls |
| [358](bug-358-calls-recorded-twice.md) | A call that two spans record counted twice |
| [359](bug-359-tool-prefix.md) | `@call.tool` kept its prefix before a backslash |
| [360](bug-360-table-cuts-lists-and-loses-types.md) | An exported table cut lists, and made numbers text |
| [361](bug-361-export-to-a-terminal-breaks-characters.md) | `export` to a terminal changed characters |
| [362](bug-362-annotations-change-type-or-value.md) | Annotations changed their type or value |
| [363](bug-363-shadowed-attributes.md) | A computed field hid an attribute in silence |
| [364](bug-364-date-read-as-nanoseconds.md) | A date without dashes was read as nanoseconds |
| [365](bug-365-ingested-bytes-depend-on-the-route.md) | `ingested_bytes` depended on a request's compression |
| [366](bug-366-mean-above-the-maximum.md) | A mean could be above the maximum |
| [367](bug-367-follow-gives-no-place-to-go-on.md) | `--follow -n` gave no place to go on from |
| [368](bug-368-retry-loses-the-hint.md) | After a retry, `search` left out its warning |
| [369](bug-369-log-grows-without-bound.md) | The request log made a node grow without bound |
| [370](bug-370-merge-holds-every-run.md) | One table by long values took a node of 1 GiB to 1.9 |
| [371](bug-371-followers-across-teams.md) | Waiting searches across teams passed the memory limit |
| [372](bug-372-ledger-passes-the-limit-in-an-outage.md) | In an outage of the bucket, the ledger passed the memory limit |
| [373](bug-373-backlog-stops-a-bystander.md) | Other teams' backlog got a bystander's large spans refused |
| [374](bug-374-giant-is-rebuilt-beside-another.md) | Taking over a giant span passed the limit when the bucket was slow |
| [375](bug-375-downloads-of-large-resources.md) | Downloads reserved nothing for resources and scopes |
| [376](bug-376-span-that-can-never-be-indexed.md) | A lone span within the limits got a retry hint on every try |
| [377](bug-377-recurring-groups-fill-the-file.md) | 30 MB of groups got the 400 for over 2 GiB |
| [378](bug-378-what-fits-is-refused.md) | A percentile of 77 MB, and a table of 37 MiB, got a 400 |
| [379](bug-379-revocation-in-an-outage.md) | A restore undid a revocation that had been confirmed |
| [380](bug-380-log-keeps-secrets.md) | The request log kept keys that were spelt another way |
| [381](bug-381-same-key-in-two-clusters.md) | Two clusters with one secret gave out the same key |
| [382](bug-382-plaintext-without-the-option.md) | A node served keys in clear without `--allow-plaintext` |
| [383](bug-383-unsafe-defaults.md) | Three defaults gave more than was asked for |
| [384](bug-384-another-teams-name.md) | A change with another team's `?team=` was made in the key's own |
| [385](bug-385-one-object-stops-erasure.md) | One unreadable object or failing merge stopped other erasure |
| [386](bug-386-text-while-none-is-pending.md) | Deleted text was in the bucket while none was pending |
| [387](bug-387-revoked-key-uses-the-limit.md) | A revoked key used up its team's limit |
| [388](bug-388-revoked-key-fills-the-log.md) | A revoked key filled the request log |
| [389](bug-389-log-drops-reads-and-names.md) | The log dropped a cut-off node's reads, and a deleted team's name |
| [390](bug-390-reads-pass-the-limit.md) | Hints and reads of traces passed a team's limit |
| [391](bug-391-pause-or-link-lifts-a-limit.md) | A pause lifted a limit, and a cut link doubled one |
| [392](bug-392-two-scripts-both-may-stop.md) | `may-stop` told two scripts yes, and its late try undid a cancel |
| [393](bug-393-drain-beside-a-reserved-stop.md) | A drain was let through beside a reserved stop, and all writes failed |
| [394](bug-394-one-link-fails-revocations.md) | One broken link failed revocations and flushes |
| [395](bug-395-late-record-of-voters.md) | A late record of voters made the cluster wait for a drained node |
| [396](bug-396-stop-soon-after-a-start.md) | A SIGTERM soon after a start lost the clean stop |
| [397](bug-397-slow-bucket-fails-revocations.md) | With a slow bucket every try of a revocation failed, after 10 s |
| [398](bug-398-waiting-search-is-blind.md) | A waiting search on a node without a majority got neither its match nor a 503 |
| [399](bug-399-late-refusals.md) | Lists of annotations and small writes were refused after more than 5 s |
| [400](bug-400-other-deletion-breaks-an-export.md) | The deletion of any other trace broke an export |
| [401](bug-401-final-400-that-a-retry-would-mend.md) | A long search got a final 400 where another try would be answered |
| [402](bug-402-missing-segment-past-the-page.md) | One missing old segment refused searches for the newest spans |
| [403](bug-403-cursor-across-teams-grows.md) | A cursor across teams grew until paging ended in a 400 |
| [404](bug-404-table-across-teams.md) | A table across teams failed as soon as one text was long |
| [405](bug-405-next-key-cannot-go-on.md) | The next key for `"*"` could not go on from the last one's snapshot |
| [406](bug-406-relieved-node-stays-ready.md) | A node without a vote stayed ready for 20 s without the bucket |
| [407](bug-407-saved-update-is-refused.md) | An update that was saved got a 503 when a node died |
| [408](bug-408-annotate-starves.md) | `annotate` and `import` starved beside other writers of the same annotation |
| [409](bug-409-one-traces-annotations.md) | One heavily annotated trace got counts of other traces refused |
| [410](bug-410-drain-of-a-large-dead-zone.md) | Draining a large dead zone failed with a false message |
| [411](bug-411-locked-versions-keep-deletions-pending.md) | Locked versions kept other deletions pending |
| [412](bug-412-openapi-is-invalid.md) | `/openapi.json` was invalid, and a generated client could not read a trace |
| [413](bug-413-refused-after-the-work.md) | A burst of costly searches was refused after the work |
| [414](bug-414-limit-outlasts-the-stores-trouble.md) | Reads were refused long after the store had recovered |
| [415](bug-415-locks-held-for-turns.md) | A key across teams slowed its teams' own searches |
| [416](bug-416-doors-apart.md) | One team's tables got other teams' counts refused |
| [417](bug-417-backlog-of-writes.md) | A backlog of writes outlasted its cause |
| [418](bug-418-floods-of-writes.md) | A flood of writes slowed counts throughout, and all searches at its start |
| [419](bug-419-handshakes-and-long-steps.md) | Handshakes, reads and long steps took no turns |
| [419](bug-419-long-usage-text.md) | A long usage text held a thread |
| [420](bug-420-trouble-outlasts-its-cause.md) | The nodes' own checks outlasted a fault |
| [421](bug-421-node-that-begins-to-starve.md) | A node that begins to starve hurts more than a dead one |
| [422](bug-422-page-loses-annotations.md) | The page lost annotations |
| [423](bug-423-live-mode-miscounts.md) | The live mode skipped, repeated and miscounted |
| [424](bug-424-chart-loses-points.md) | A chart's lines lost their low points |
| [425](bug-425-typed-text-dropped.md) | A table or the live mode used the old query |
| [426](bug-426-team-outlasts-its-key.md) | A team's data outlasted its key on the page |
| [427](bug-427-page-freezes-or-traps.md) | The page froze, or trapped its user |
| [428](bug-428-large-integers-and-long-transcripts.md) | Large integers changed, and a transcript skipped or closed |
| [429](bug-429-json-at-the-other-route.md) | OTLP JSON at the other signal's route was dropped uncounted |
| [430](bug-430-denied-tools.md) | A denied tool counted as run |
| [431](bug-431-waiting-calls-keep-their-requests.md) | Waiting MCP searches passed the memory limit |
| [432](bug-432-unknown-parameters.md) | Unknown URL parameters widened deletions and searches |
| [433](bug-433-unasked-tool.md) | A transcript dropped a tool's second run |
| [434](bug-434-structured-arguments.md) | A path missed arguments in a key-value list |
| [435](bug-435-gemini-and-bedrock.md) | Gemini's transcripts were out of order, and Bedrock's doubled a call |
| [436](bug-436-equal-log-records-become-one.md) | Equal log records in two requests become one (open) |
| [437](bug-437-log-at-a-stop-of-all.md) | A clean stop of all nodes dropped the request log's last seconds |
| [438](bug-438-raw-annotations.md) | Annotations that `accept-loss` kept raw never expired |
| [439](bug-439-leader-behind-slow-links.md) | A leader behind slow links kept its groups |
| [440](bug-440-node-with-a-narrow-link.md) | A node with a narrow link got others' writes refused |
| [441](bug-441-restore-passes-a-corrupt-checkpoint.md) | `restore` went on from an older checkpoint without a word |
| [442](bug-442-superseded-nodes-acknowledge.md) | Superseded nodes acknowledged revocations and other changes |
| [443](bug-443-loser-of-a-lost-version.md) | `accept-loss` dropped a held version that had lost to a lost one |
| [444](bug-444-restore-applies-an-old-retention.md) | A restore erased spans that a longer retention was keeping |
| [445](bug-445-late-deletion-in-a-backup.md) | A run from an older source deleted a newer run's objects |
| [446](bug-446-leftovers-of-a-later-epoch.md) | A restored backup kept deleted text in a killed run's objects |
| [447](bug-447-flush-passes-a-short-segment.md) | `flush` passed a segment that was cut short |
| [448](bug-448-retention-without-asking.md) | `team retention` erased listed spans and annotations without asking |
| [449](bug-449-backup-forgets-damage.md) | A backup forgot damage that it had seen |
| [450](bug-450-undeletable-object.md) | One undeletable object kept other text in old versions |
| [451](bug-451-segment-lost-with-its-directory.md) | A segment that is lost with its directory keeps all deletions pending |
| [452](bug-452-foreign-key-stops-listings.md) | One foreign key stopped every listing |
| [453](bug-453-deleted-teams-cost-for-good.md) | Deleted teams cost CPU and memory for good |
| [454](bug-454-overlapping-runs-both-finish.md) | Two backups that overlapped both succeeded, and left no segment |
| [455](bug-455-run-overlooks-an-earlier-release.md) | After a killed backup, the next overlooked a run of 0.3.0 |
| [456](bug-456-failed-run-has-counted.md) | A backup failed at its last step, and had replaced the earlier one |
| [457](bug-457-drained-pod-rejoins.md) | The chart's job passed a pod that had rejoined |
| [458](bug-458-killed-run-after-the-raise.md) | A backup that is killed after the raise closes the earlier one to 0.3.0 |
| [459](bug-459-rescue-of-a-large-backlog-crawls.md) | The rescue of a large backlog crawled |
| [460](bug-460-lost-short-retention.md) | A lost short retention destroyed spans that were acknowledged after it |
| [461](bug-461-second-rescue.md) | A second rescue dropped updates and removals |
| [462](bug-462-import-keeps-its-first-copy.md) | `import --keep` saved the first of two copies |
| [463](bug-463-retried-keep-write.md) | A loss listed a retried `--keep` write as refused |
| [464](bug-464-mixed-loss-saves-rejected-spans.md) | In a mixed cluster, `accept-loss` saved rejected spans over acknowledged ones |
| [465](bug-465-rescue-undoes-an-equal-write.md) | The rescue undoes a newer write that equals the restored copy |
| [466](bug-466-retention-shortened-again.md) | `accept-loss` took on a retention that had been shortened again |
| [467](bug-467-lost-retention-revives-flushed-spans.md) | Taking on a lost longer retention revived flushed spans |
| [468](bug-468-401-of-a-deleted-team.md) | A loss saved requests that had got a 401 from a deleted team |
| [469](bug-469-cut-off-gateway.md) | A gateway that was cut off lets an abandoned write undo a later version |
| [470](bug-470-pause-with-frozen-clocks.md) | A pause in which the clocks stand still is not noticed |
| [471](bug-471-pipelined-writes.md) | Pipelined writes outlast the doubt after a pause |
| [472](bug-472-two-handshakes-for-a-seed.md) | A distant seed under another name hid a wrong bucket |
| [473](bug-473-earlier-dialer-is-misled.md) | A node of 0.3.0 still takes an upgraded one for two |
| [474](bug-474-corrected-date-revives-spans.md) | Putting a date right revived what a shorter retention had expired |
| [475](bug-475-old-date-revives-spans.md) | A start with an old date revived expired spans for good |
| [476](bug-476-lone-node-keeps-a-stale-time.md) | A node without a second clock kept to a wrong time, and refused annotations without the bucket |
| [477](bug-477-first-retention-under-a-wrong-date.md) | A first retention under a wrong date at a start erases spans |
| [478](bug-478-key-born-expired.md) | A key across teams was born expired, and a first retention did nothing |
| [479](bug-479-short-runs-keep-expired-spans.md) | Short runs kept expired spans in the bucket for months |
| [480](bug-480-segment-rewritten-after-a-stop.md) | After a stop, a segment was rewritten every 10 s |
| [481](bug-481-lost-segment-on-probation.md) | A lost segment of annotations that expired in a stop blocked its team |
| [482](bug-482-fast-clock-ends-keys.md) | One fast clock ended valid keys through a node whose clock was right |
| [483](bug-483-seal-waited-for-a-dead-extent.md) | One resend kept later spans unsealed, and they were lost |
| [484](bug-484-write-at-the-searches-door.md) | A write that named its team was refused at the searches' door |
| [485](bug-485-patterns-in-the-pages-line.md) | A backlog of regex searches got cheap top-20s refused |
| [486](bug-486-json-spans-at-the-wrong-depth.md) | JSON spans at the wrong depth were dropped uncounted |
| [487](bug-487-queries-on-disk-with-the-log-off.md) | A stop wrote queries to the data folder with the request log off |
| [488](bug-488-newcomer-before-its-verdict.md) | A newcomer on a copy served the original cluster until it had a verdict |
| [489](bug-489-seal-that-a-replica-lacks.md) | Holders drop a seal that the replica lacks |
| [490](bug-490-full-second-url.md) | A full second URL stopped checkpoints, erasure and `accept-loss` |
| [491](bug-491-restore-needs-an-option-after-a-damaged-upload.md) | A restore needed `--without-damaged` though nothing was lost |
| [492](bug-492-group-left-with-four-voters.md) | A group had no leader after a loss that it should have borne |
| [493](bug-493-import-replaces-the-teams-copy.md) | `import --keep` replaced the team's own spans and annotations |
| [494](bug-494-rehearsed-upgrade.md) | An upgrade on a copy raised the original's format |
| [495](bug-495-full-second-url-with-two-survivors.md) | A full second URL stopped `accept-loss` on several nodes |
| [496](bug-496-expiring-annotations-not-named.md) | `restore` named no team whose annotations would expire |
| [497](bug-497-full-second-url-holds-checkpoints.md) | A full second URL held back checkpoints |
| [498](bug-498-missing-checkpoint-of-a-backup.md) | `restore` took an earlier run's checkpoint for a missing one |
| [499](bug-499-raise-hides-a-restore.md) | Raising a restored cluster hid the restore from the old nodes |
| [500](bug-500-changes-on-nodes-without-their-bucket.md) | Nodes whose bucket was emptied acknowledged changes |
| [501](bug-501-seal-into-a-replica-with-a-node-down.md) | With one of three nodes down, seals into a replica counted |
| [502](bug-502-silent-name-server.md) | A silent first name server kept nodes apart |
| [503](bug-503-five-ready-nodes-four-voters.md) | Five nodes were ready while the groups had four voters |
| [504](bug-504-node-replaced-in-another-zone.md) | A node that was replaced in another zone was ready too soon |
| [505](bug-505-cut-off-node-stays-ready.md) | A node without a vote stayed ready while it was cut off |
| [506](bug-506-unready-for-votes-that-cannot-move.md) | In an outage of the bucket, restarted nodes stayed unready |
| [507](bug-507-one-dead-connection.md) | One dead connection failed writes for 10 s |
| [508](bug-508-second-wrong-date.md) | A second wrong date erased all spans after the first was put right |
| [509](bug-509-stop-after-a-wrong-date.md) | A stop after a wrong date expired spans by a lifted retention |
| [510](bug-510-late-retry-during-a-correction.md) | A late retry replaced a finished span while a date was put right |
| [511](bug-511-annotation-under-an-old-date.md) | An annotation that was saved under an old date was lost |
| [512](bug-512-same-retention-during-a-jump.md) | Setting the same retention during a jump erased all spans |
| [513](bug-513-old-date-after-a-longer-retention.md) | After a longer retention, an old date revived spans for good |
| [514](bug-514-import-drops-misplaced-spans.md) | `import` dropped misplaced spans, and exited with 0 |
| [515](bug-515-spans-inside-a-scope.md) | JSON spans inside a scope or resource were dropped uncounted |
| [516](bug-516-import-keeps-an-earlier-copy.md) | `import --keep` saved an earlier copy over a running span |
| [517](bug-517-compaction-after-a-correction.md) | `compactions_pending` stayed above 0 after a date was put right |
| [518](bug-518-rejected-span-replaces-a-saved-one.md) | A span that was reported as rejected replaced the saved one |
| [519](bug-519-parallel-calls.md) | Parallel calls counted as one |
| [520](bug-520-what-another-also-said.md) | A transcript dropped what another speaker had also said |
| [521](bug-521-forged-after-a-step.md) | Typed text became messages if a step came before the model |
| [522](bug-522-counts-keep-repeats.md) | Counts kept repeats that pages dropped |
| [523](bug-523-dropped-structures.md) | A transcript dropped structured answers and results |
| [524](bug-524-follower-repeats-the-log.md) | In a rolling upgrade, a follower got the whole request log again and again |
| [525](bug-525-streamed-call-twice.md) | A streamed call counted twice |
| [526](bug-526-limit-on-pairs.md) | The limit on pairs was not the documented one |
| [527](bug-527-work-outlives-its-caller.md) | A search went on after its caller had left, if the pool's threads were starved |
| [530](bug-530-unchecked-spans-left-the-bucket-unsealed.md) | Unchecked spans left the bucket before their replay was sealed |
| [531](bug-531-snapshot-lacks-spans-that-waited.md) | A snapshot lacked the spans that had waited for a segment |
| [532](bug-532-updates-behind-a-rotten-record.md) | Updates behind a rotten record were undone if the ledger kept its majority |
| [533](bug-533-idle-teams-shrink-the-room.md) | In an outage, idle teams shrank a quiet team's room to one batch |
| [534](bug-534-seal-trusts-a-rotten-winner.md) | A seal dropped the loser of a version whose record had rotted |
| [535](bug-535-repeated-rotation-gets-a-404-that.md) | In an outage of the bucket, a repeated rotation got a 404, and a restore brought the key back |
| [536](bug-536-log-redacts-the-names-of-teams.md) | The request log redacted teams' names that look like secrets |
| [537](bug-537-log-sums-up-answered-searches.md) | A stream of long queries made the request log sum up answered searches |
| [538](bug-538-upgrade-of-a-restored-cluster-makes.md) | An `Idempotency-Key` that was repeated across a rollback, or the upgrade of a restored cluster, made a second key or failed |
| [539](bug-539-lone-download-of-a-limited-team.md) | A limited team's only download could take a minute longer |
| [540](bug-540-log-keeps-a-key-in-two.md) | The request log kept some keys that were split in two, and a node's log one that was sent as a team's name |
| [541](bug-541-steady-revocations-are-never-confirmed-by.md) | With a bucket that took a second, no revocation was confirmed while others kept coming |
| [542](bug-542-unrelated-resend-refuses-a-slow-update.md) | A large resend of other spans got a slow update refused |
| [543](bug-543-fast-clock-of-a-peer-refuses.md) | One voter whose clock ran fast got updates refused on the others |
| [544](bug-544-waiting-in-line-lets-a-write.md) | A write that waited in line undid a later version of another of its spans |
| [545](bug-545-root-leader-dozes.md) | The root leader dozed off before it had removed itself |
| [550](bug-550-pages-shrink-under-a-limit.md) | An export of a limited team hardly moved |
| [551](bug-551-new-name-is-called-taken.md) | Making a team got a false 409, and left it without a key |
| [560](bug-560-looks-keep-a-tiny-store-throttled.md) | The nodes' looks kept a tiny store throttled |
| [570](bug-570-calls-in-long-traces-count-twice.md) | A few calls counted twice if their traces were long |
| [571](bug-571-table-hides-the-hint.md) | `export --table` had calls twice, and hid the hint |
| [572](bug-572-smaller-model-is-not-counted.md) | A call was not counted if one model's name contained the other's |
| [573](bug-573-equal-votes-are-dropped.md) | A transcript had one of three equal votes |
| [574](bug-574-transcript-drops-what-agents-repeat.md) | A transcript dropped what agents repeated |
| [575](bug-575-spans-inside-a-span.md) | Spans inside a span were dropped uncounted |
| [576](bug-576-label-counts-as-a-span.md) | `import` failed for a label beside the spans |
| [577](bug-577-page-mixes-up-teams-and-spans.md) | The page mixed up teams, spans and columns |
| [578](bug-578-small-faults-of-the-page.md) | The page showed small things wrongly, and lost some input |
| [579](bug-579-structured-answer-loses-members.md) | A structured answer that looked like a message lost members |
| [585](bug-585-kept-extent-has-a-deleted-trace.md) | A kept extent gave out a deleted trace |
| [586](bug-586-expired-epoch-is-claimed-again.md) | An epoch whose record had expired was claimed again |
| [587](bug-587-replay-passes-for-a-write.md) | A restored cluster took its own replay for a client's write |
| [588](bug-588-missing-segment-keeps-other-text.md) | A missing segment kept another's deleted text in the bucket |
| [589](bug-589-loss-under-a-wrong-date.md) | `accept-loss` under a wrong date destroyed the spans that it was to save |
| [590](bug-590-wrong-date-discards-unchecked-spans.md) | A wrong date discarded `unchecked` spans within 5 s |
| [591](bug-591-wrong-date-erases-a-mended-segment.md) | A wrong date erased a sound segment that was still marked as damaged |
| [592](bug-592-first-retention-after-a-restore.md) | After a restore, a first retention under a wrong date erased spans |
| [593](bug-593-kept-extent-loses-its-holders.md) | A kept extent did not outlast its holders |
| [594](bug-594-rescue-lacks-removals.md) | A rescue from nodes of 0.3.0 lacked removals, and did not say so |
| [595](bug-595-loss-without-the-founding-record.md) | `accept-loss` was refused once the record `formed` had expired |
| [596](bug-596-losers-of-deleted-traces.md) | A seal copied late spans of deleted traces to the bucket |
| [597](bug-597-web-server-passes-for-a-paused-node.md) | `upgrade` took a web server for a paused node |
| [598](bug-598-backup-without-deeds.md) | `backup` refused a destination whose deeds had expired |
| [605](bug-605-dead-node-stays-reserved.md) | With a dead node in a zone, `may-stop --zone` worked only once |
| [606](bug-606-lost-yes-in-an-upgrade.md) | During an upgrade, a lost yes made `may-stop` refuse itself |
| [607](bug-607-transcript-invents-messages.md) | A transcript invented what inner spans passed along |
| [608](bug-608-parallel-calls-repeat-their-input.md) | A transcript repeated the input of calls side by side |
| [609](bug-609-count-of-paired-tools-is-refused.md) | A count of many paired tools got a 400 |
| [610](bug-610-follower-needs-a-temporary-folder.md) | `search --follow` failed without a temporary folder |
| [611](bug-611-import-drops-strays-with-other-times.md) | `import` dropped strays with a `start_time`, and log records inside a span |
| [612](bug-612-page-leaves-escapes-in-cut-json.md) | The page left escapes in JSON whose cut was marked |
| [613](bug-613-sweeps-read-foreign-uploads.md) | Sweeps read another program's files under `uploads/` |
| [614](bug-614-minio-lists-no-upload.md) | On MinIO with a prefix, deleted text stayed in an unfinished upload |
| [617](bug-617-no-clean-stop-with-a-slowish-bucket.md) | With a bucket of 350 ms no stop was clean |
| [618](bug-618-lost-segment-on-probation-refuses-writes.md) | A lost segment that expired in a stop refused some writes, and backups |
| [619](bug-619-each-tick-emptied-the-line.md) | Updates that only waited in a long line were refused |
| [620](bug-620-fast-clock-after-a-restore.md) | After a restore, a clock that was two minutes fast brought back all expired spans |
| [621](bug-621-old-date-after-a-restore.md) | After a restore, clocks that went back lost an annotation |
| [622](bug-622-backup-under-a-wrong-date.md) | Under a wrong date, a backup deleted the last copy of a lost segment's spans |
| [625](bug-625-calls-twice-inside-trace.md) | A `@call` inside `TRACE` counted twice, whatever the time range |
| [626](bug-626-calls-twice-under-openinference.md) | Calls counted twice under two instrumentations of OpenInference |
| [627](bug-627-transcript-doubles-wrapped-tools.md) | A transcript had the tools of LangChain, ADK and LlamaIndex twice |
| [628](bug-628-answer-twice-after-a-failed-tool.md) | A transcript had an answer twice after a tool had failed |
| [629](bug-629-empty-result-shown-as-the-user.md) | A transcript showed a tool's empty result as the user's message |
| [630](bug-630-no-hint-after-sparse-pairs.md) | A count that stopped comparing had no hint, though it had found pairs |
| [631](bug-631-respelt-arguments.md) | A transcript had a call twice if its SDK respelt the arguments |
| [632](bug-632-invented-messages-under-a-bare-root.md) | A transcript invents messages under a root that has none (open) |
| [633](bug-633-keyless-reservation-is-adopted.md) | Before the raise, two scripts were both told that a node may stop |
| [634](bug-634-mcp-saves-a-double-as-an-integer.md) | MCP saved the number 1.0 as the integer 1 |
| [640](bug-640-loss-forgets-a-kept-extent.md) | `accept-loss` from a checkpoint destroyed a kept extent |
| [641](bug-641-kept-extent-beside-a-blocked-checkpoint.md) | Drains and new disks lost a kept extent while no checkpoint was stored |
| [642](bug-642-missing-seal-stops-the-checkpoints.md) | One missing seal beside a merge stopped the erasure of a whole ledger group |
| [655](bug-655-imported-record-of-format-2.md) | An import doubles log records of format 2 that the team was sent before |
| [656](bug-656-follower-gets-a-rewritten-request.md) | A follower got spans twice that were sent once |
| [657](bug-657-frozen-witnesses.md) | Nodes that had both stood still vouched for each other |
| [658](bug-658-fast-clock-clears-a-slow-write.md) | A voter's fast clock let a slow upload undo a later version |
| [659](bug-659-restarted-voter-refuses.md) | After a rolling restart, slow updates without a rival were refused |
| [660](bug-660-start-waits-for-each-fresh-seal.md) | In an outage of the bucket, a start waited for a silent node once for each fresh seal |
| [669](bug-669-note-kept-by-a-wrong-date.md) | After a wrong date is put right, a day's annotations expire late |
| [673](bug-673-former-retention-drops-a-kept-loser.md) | A former retention removed the loser that a seal had kept |
| [674](bug-674-drain-just-after-a-seal.md) | A drain or new disks within 20 s of a seal lost its kept extent |
| [675](bug-675-restore-gives-up-a-merges-inputs.md) | `restore` gives up the inputs of a missing merge |
| [676](bug-676-large-losers-in-an-outage.md) | In an outage of the bucket, a few large losers filled a node |
| [677](bug-677-restarted-witnesses.md) | Witnesses that had restarted hid a frozen pause |
| [678](bug-678-write-waits-to-be-accepted.md) | A write that waited to be accepted undid a later version |
| [679](bug-679-saved-after-a-412.md) | A request that had got a 412 was saved afterwards |
| [680](bug-680-two-slewed-clocks.md) | Two fast clocks of five let a slow upload undo a later version |
| [681](bug-681-voter-that-was-away.md) | A voter that had been away got slow updates refused |
| [682](bug-682-frozen-gateway-commits-twice.md) | A gateway that had frozen committed a request twice |
| [683](bug-683-copies-pass-the-memory-limit.md) | Copies of kept extents took nodes past their memory limit |
| [684](bug-684-losers-read-without-a-charge.md) | A seal read its losers' records without a charge |
| [690](bug-690-answer-whole-and-in-parts.md) | A transcript of OpenAI's Agents SDK had every answer twice |
| [691](bug-691-reasoning-shown-as-an-answer.md) | A transcript showed a model's reasoning as its answer |
| [692](bug-692-streamed-call-without-arguments.md) | A transcript invented a call without arguments for each streamed one |
| [693](bug-693-results-before-their-calls.md) | A transcript of Strands had results before their calls, and twice |
| [694](bug-694-streamed-tokens-without-a-model.md) | A table of tokens by model lacks Logfire's streamed calls (open) |
| [695](bug-695-results-of-bedrock-twice.md) | A transcript had each result of Bedrock twice |
| [696](bug-696-instruction-given-to-the-user.md) | A transcript said that the user wrote Gemini's system instruction |
| [697](bug-697-calls-twice-under-other-clients.md) | Calls counted twice if a framework and Anthropic's, Gemini's or Bedrock's client were both traced |
| [698](bug-698-pair-of-requests.md) | Two spans of clients counted once only beside another call |
| [699](bug-699-equality-without-its-colon.md) | `@tool.name=pay` found nothing, with no hint |
| [700](bug-700-follower-repeats-a-tied-hit.md) | A follower across teams repeated a hit after its cursor had expired |
| [701](bug-701-empty-list-as-an-answer.md) | A transcript had an empty list of messages as the answer `[]` |
| [702](bug-702-agents-under-logfire-have-no-messages.md) | A transcript of OpenAI's Agents SDK under Logfire has no messages |
| [703](bug-703-count-reads-every-call-of-a-client.md) | A count of `@call` read every call of Bedrock's, Anthropic's or Gemini's client |
| [704](bug-704-answer-that-three-spans-record.md) | A transcript doubled an answer that three spans record |
| [705](bug-705-slow-count-after-a-restart.md) | A count in volumes is slow just after a restart beside a slow store |
