# The full notes of releases 0.1.0 to 0.4.0

These are kept as they were published, with every fix and changed limit. [The changelog](../CHANGELOG.md) has the steps that an upgrade from them still needs.

## 0.4.0 (2027-01-10)

### From 0.3.0

This release brings format 6. A cluster of 0.3.0 [moves to it while it serves](../docs/upgrades.md), and can go back until the format is raised. A fix protects the cluster once every node runs it. Those marked * also need the raise.
It opens the data and backups of every earlier release. From 0.2.0 or before, stop all nodes as in [the notes of 0.3.0](#upgrading).

It only fixes bugs, and [others are open](../docs/known-issues.md). [What the fixes cost](figures-to-0.4.md#since-030) was timed. Go through this list before you upgrade:

- `backup` reads all that it keeps again. Add `--recheck 1GiB` only if the store mends decay itself. It exits with 1 if it could not flush the cluster that was named.
- Copy the recipes for [restoring one team](../docs/backups.md#restoring-one-team) and for moving unsealed spans anew. Both use `import --keep`.
- `lost-and-found import` leaves `refused` and `revoked` spans listed, and exits with 1, unless it names them or their reason.
- To remove pods, the chart needs the Service's name in the nodes' certificate, or a [`drainUrl`](../deploy/README.md#kubernetes).
- A data folder's file system must keep its inode numbers while the node runs.
- Every node that takes part in `accept-loss` needs the bucket.
- Before the raise, setting the same retention again no longer makes a late cutoff catch up. Restart the nodes for that.
- After it, what expires while the cluster is stopped leaves the bucket within a quarter of the retention, and at most a day, of the next start.
- Remove from your clients any URL parameter that a route does not take, and any `?team=` of another team. Both get a 400.
- To make a key on nodes that a restore has replaced, or whose bucket was emptied, send `Tidewrack-Rescue: 1`.
- New limit: making a key across teams gets a 503 while most clocks have jumped over a minute ahead of the bucket's. So does a first or shorter retention after such a jump, while the bucket does not answer.
- New limit: a span is rejected if it has one of the start times that annotations reserve, all of which are after the year 2262.
- A node off loopback without TLS always needs `--allow-plaintext`, also on a private address with an `http://` bucket. Set `TIDEWRACK_ALLOW_PLAINTEXT=true` before the upgrade.
- `POST /v1/admin/teams/{team}/keys` needs `scope`. The default was `"full"`.
- A key for `"*"` no longer reads a team that has had the request log. Use that team's own key, or list it by name.
- `team limits` and `PUT …/limits` keep a limit that is not named. Lift one with `unlimited` or `null`. Until every node is upgraded, name both.
- A revocation, a rotation or a team's deletion gets a 503 if the bucket has not taken it within 5 s, though it is in effect. Repeat it until it gets a 200 or a 404, and give rotations an `Idempotency-Key`.
- If two clusters share a secret and got keys with the same `Idempotency-Key`, rotate those keys after the raise. From then on, a request that is repeated after a restore or a loss makes a new key.
- The ledger's room for teams and segments follows its smallest voter. Enlarge one that is too small, or take its `ledger` role, first.
- Discard any `unchecked` spans of the lost and found that you don't want. They are saved as soon as their missing object is back.
- Counts by `@call` read the calls that 0.3.0 stored one by one. On a large team, give them a time range.
- To page through MCP's `list_annotations`, follow `next_cursor` once every node is upgraded. `skip` counts in the newest snapshot.
- New limit: each key of a span takes 18 bytes of the room for its nested names. So about 5 million keys under one of 45 bytes get a 400, where they got 503s.
- New limit: waiting searches with long requests or hundreds of teams share 128 MiB on a node. Further ones get a 429.
- New limit: a search compares up to 500,000 spans to find calls that are recorded twice, and has a hint if there are more.
- `annotate` needs `--type number` or `--type text` for a value such as `1.10` or `1234e56`, and the page asks likewise.
- New limit: an annotation's integer must fit 64 signed bits, or a double exactly. Send a wider one as a string. MCP's `number` and `flag` take no other type.
- A `start` or `end` that looks like a date, such as `20270101`, gets a 400. Write RFC 3339, or put a 0 before nanoseconds.
- `import` exits with 1 if a document has spans, log records or annotations out of place, or an event with a `body`.
- `restore` needs `--unshared` if the first of several URLs is older than another, and `backup` refuses such a destination.
- `upgrade` on a restored cluster gets a 409 while a node of the old one is paused, or runs without the bucket. Stop that node.
- A count over more than 50,000 spans of ADK's first schema has older calls twice, with a hint. While nodes of 0.3.0 serve, `@call` mixes their rules with the new ones.
- An idle tab in the page's live mode makes one search a second, which counts toward its team's limit.
- `stats.cpu_ms` and the limit `search_cpu_ms_per_s` include the encoding of a reply. For pages of thousands of hits that is up to seven times the former figure, so raise the limit of a team that reads such pages.
- In `/openapi.json`, the operation of `POST /v1/export` is `export_spans`. Generate clients anew.
- `may-stop` says yes to one caller. A node whose stop is reserved gets a 409 until it has restarted or that is cancelled. A program that repeats `POST /v1/admin/may-stop` after a lost reply must send the same `Idempotency-Key` each time. The command of 0.3.0 sends none, so use this release's.
- A node without a vote reads the bucket every 2 s while it has clients or its `/readyz` is probed.
- A node whose links to its peers take over 100 ms gets less work, and past 200 ms hands over its groups. One that is so far from all others on purpose will do little but vote and hold logs.
- Voters that are short of CPU replace a frozen leader up to 2 s later.

### Fixed: lost data

- A node on another's former address, or with a new `--host`, counted as two voters.
- A node went on confirming spans after its data folder was emptied, replaced or mounted over. It now exits.
- A write that had waited in a paused node undid a later version. It now gets a 503.
- Copies and replicas of the bucket cost spans. Other nodes now look for each segment and checkpoint before it counts, and a merge's inputs stay while its output is missing.
  A node joins only with the cluster's own bucket, and follows no drill on a copy. `restore` and `accept-loss` refuse a list that mixes copies with a live cluster's URLs.
- A leader from before an `accept-loss` could delete what that had kept.
- `backup` vouched for a copy that was never completed, for decayed objects, and for a former bucket. A run that failed had replaced part of the earlier backup, and overlapping runs could delete each other's objects.
- `restore` passed over a corrupt checkpoint, and a segment known to be corrupt. It now also names the spans that an old retention would erase, and `--without-retention` keeps them. `flush` passed a segment that was cut short.
- `accept-loss` saved versions that had got a 412, and judged spans by another retention than they were saved under.
- Restoring one team, and the rescue of unsealed spans, undid newer updates, annotations and removals.
- A longer retention erased spans while most clocks were ahead. So did a wrong date at a start*.
- One wrong clock lost annotations or kept them too long, and emptied the request log.
- A span could replace or block an annotation.
- `accept-loss` saved a request that had got a deleted team's 401, and let an expired span displace a later one.
- OTLP JSON at the other signal's route, or at the wrong depth, was dropped uncounted.
- `DELETE` with `?span_id=` deleted the whole trace, and with another team's `?team=` the key's own.
- `team retention` removed annotations and listed spans without asking.
- A clean stop of all nodes dropped the request log's last entries.
- Lowering the chart's `nodes` removed pods undrained.
- A write that was held up in other ways, as by a cut link or a node that was out of files, undid a later version too.
- Holders dropped a fresh seal that a replica of the bucket lacked*.
- A first retention under a wrong date erased spans*. An annotation that was saved under an old date expired with it, or with a later first retention*.
- A damaged log record cost all later ones of its extent in `accept-loss`, and deleting a trace then erased others' spans. Nodes also read their journals back after a minute, and mend them from other holders.
- `accept-loss` could not bring back a version that had lost to one which it gave up.
- `import` dropped misplaced spans with status 0.
- `restore` took the bucket from running nodes of 0.2.0. It passed over a backup's missing newest checkpoint.
- A bucket without its founding records ended the cluster. Its nodes now mend it, and it can be restored and backed up.
- The page saved annotations out of order after an outage, and dropped drafts and waiting saves in silence.
- A wrong date at a start made `accept-loss` drop what it replayed, discarded `unchecked` spans, and erased a segment that had been put back*.
- A rescue of unsealed spans dropped updates if the record of an earlier restore had expired, or if the restored cluster had replayed older copies*.
- `import` dropped JSON spans that were inside another span, with status 0.
- A write that waited for its turn undid a later version of another of its spans.
- After a move to another bucket of the same service, a data folder from the time of the move passed for current. The first start now writes one small record to the former bucket.
- `accept-loss` dropped a longer retention that no write had followed*. After a restore or a loss, a first retention under a wrong date erased spans*.
- `export --unsealed` did not say that nodes of 0.3.0 list no removals of annotations. Start them with this release first.
- A version that had lost to a later one was gone if that one was lost between their seals*. A rescue undid a write that equalled the restored copy before the raise too.
- The spans that holders keep for a missing segment were lost with the ledger's voters, and with drains or new disks while no checkpoint was stored*. A drain now waits for the checkpoint of the node's last seals, about 5 s.

### Fixed: wrong answers

- Lists of annotations and of unsealed spans could be cut short and look whole. `export --table` mixed copies of a span, and failed across teams. Exports and lists of annotations take `at`.
- Across teams, a snapshot could name no team, `/v1/fields` mixed snapshots, pages repeated a trace, cursors grew, and a new key could not go on from the last one's snapshot.
- Searches lacked spans that waited in the lost and found for a missing object. They now get a 503.
- Transcripts took typed text for messages and tool calls. They dropped repeated messages, results and refusals, and got out of order.
- `@call` missed cached and reasoning tokens, and calls or tools of Logfire, LiteLLM and ADK. It counted wrappers, cached answers, requests for approval, and both spans that record one call. The new rules hold for stored spans too.
- A path such as `@input->amount` missed arguments that were sent as a key-value list.
- A search gets a hint if a computed field hides an attribute of the same name.
- An exported table cut lists at 10,000 values, and a cut or a NaN made a column text. Hits have `non_finite`. `export` to a terminal broke characters.
- `ingested_bytes`, and so a team's limit, depended on a request's compression. A mean could be above the maximum.
- `search --follow -n` gave no place to go on from. After a retry, `search` left out its hint.
- The page's live mode missed and doubled spans, charts lost points and changed large integers, and tables ignored what was typed.
- `export`, `search --follow` and the page's download show the hint that calls may count twice.
- Transcripts dropped turns that repeat inside a session's span, and equal answers and results of agents side by side.
- The page could save an annotation on another team's trace, dropped a typed query when a count was clicked, and saved `1.0` as an integer.
- A call counted twice if both a framework and the client of OpenAI, Anthropic, Gemini or Bedrock were traced without response ids.
- `@field=word` and `@field!=5`, which are searched as words, get a hint.
- Transcripts had the tools of LangChain, ADK, LlamaIndex and Vercel's AI SDK twice, and left out members of structured answers.
- Transcripts doubled the answers of OpenAI's Agents SDK, LangChain's streamed calls, and the results of Strands and Bedrock. They showed reasoning or an empty list of messages as an answer, and Gemini's system instruction as the user's.
- Transcripts doubled an answer that three nested spans record.
- A sum of tokens with a condition on `@call.model` gets a hint if it leaves out those of Logfire's streams, which have no model.
- MCP's `annotate` saved a `number` such as `1.0` as an integer.
- `search --follow` ended with a 410 if its reader took over ten minutes for one burst.
- A request that had got a 412 could still be saved once a broken link was back.

### Fixed: access and memory

- A restore undid a revocation that was confirmed in an outage. Two clusters with one secret gave out the same keys*.
- The request log kept secrets that were spelt another way, lost reads and teams' names, and could take any amount of memory. It now redacts any run of over 40 hex digits, cuts paths at 1 KiB, and logs an unknown method as `_OTHER`.
- Hints, reads that started together, a paused node and a broken link each let a team pass its limit, and a revoked key used it up.
- Tables by long values, waiting searches, slow downloads, the rebuild of a giant span, and the ledger in an outage each took a node past its memory limit.
- Tables and percentiles that fit got a 400. In an outage, other teams' backlog got large spans refused.
- Deleted teams cost CPU and memory for good.
- One unreadable or undeletable object, or a failing merge, held up the erasure of other text. `erasure_refused` now names it. A lagging listing left old versions.
- The page kept a team's results after its key was revoked or forgotten.
- A repeated rotation or revocation got a 404 that a restore could undo.
- The logs kept a key that was split in two or given as a name. In a logged query, a trace's id and a span's with only a space between are redacted too, since such a key looks the same.
- On MinIO, or without `s3:ListBucketMultipartUploads`, an upload that a crash broke off could keep deleted text. Uploads in parts then keep notes under `tidewrack-uploads/`.
- A search went on after its caller had left, on a machine that was short of CPU.
- A missing segment could keep another's deleted text in the bucket after a change of leader*.
- A missing seal beside a merge kept the deleted text of its whole ledger group*. The status names a missing merge that stops the checkpoints.

### Fixed: other

- One wrong clock kept a key across teams alive or ended it early, and kept a role's keys from being renewed.
- Pages by trace listed a trace twice when its annotation expired.
- Annotations that were saved again after they expired filled the ledger. A lost segment of expired ones blocked its team*. Those that a deletion dropped were counted as saved*.
- The upgrade from 0.2.0 hid spans that have the end time of annotations. Those that 0.3.0 has sealed are back after the raise, which has each segment of annotations written again once.
- A backlog of writes outlasted its cause while cores idled.
- A burst of costly searches was refused after the work, and retries did not end that.
- Nodes that a restore had replaced acknowledged revocations and other changes.
- Annotations that `accept-loss` kept raw never expired.
- A restored backup kept deleted text in a killed run's objects.
- A group that shed founders had four voters for a moment, and did not bear the loss of a zone then.
- A second loss listed imported spans again. `lost-and-found show` could not show annotations.
- A missing segment failed pages that did not reach it. A heavily annotated trace got counts of others refused, and any deletion broke an export.
- Lists of annotations were refused late. A search that a slow store or a new start had delayed got a final 400, and one that waited on a node without a majority got nothing.
- Revocations failed with a slow bucket. Revocations, flushes and `/readyz` failed at the ends of one broken link.
- A long usage text slowed other teams.
- An object that the store fails to serve for 30 s, while it serves others, counts as corrupt and is named. A foreign key such as `data//x` stopped listings.
- After `restore --undo`, 0.2.0 could not open its bucket.
- Making a team could get a false 409 beside a search across teams.
- `export` and `search` fell to pages of one or two hits under a team's limit.
- A flush took 60 s to fail if the store left only some writes unanswered. A small write could take over 5 s to be refused.
- `/openapi.json` was invalid, and described traces, transcripts, `/metrics` and the replies of ingest wrongly.
- `may-stop` told two callers yes, and a drain was allowed beside a reserved stop. Either could leave no majority. A late try undid a cancellation; commands now guard every change against those.
- Draining a large dead zone failed. A change of voters that was given up could make a start wait for a drained node. A SIGTERM soon after a start was no clean stop.
- `/readyz` passed on a node without a vote that was cut off, had lost the bucket, or was missed by a growing cluster, and too soon on one that had changed its zone. In an outage of the bucket it could fail on restarted nodes.
- `search --follow` did not warn of unknown fields.
- A limit on reads outlasted the store's throttling or hang by half a minute. Health tests and the nodes' looks at the bucket kept a small store throttled, and voters that were short of CPU kept no leader.
- A node behind slow links failed other nodes' requests. A silent name server kept nodes apart, and one dead connection failed writes for 10 s.
- `tidewrack-harness history` only printed late refusals. It now fails on them.
- A flood from a key across teams slowed those teams. One team's queue narrowed others' doors, and got their parallel requests refused. Such a team now has a door of its own, which refuses it somewhat sooner in a large burst.
- A flood of writes slowed other teams in its first second, and their counts throughout. A dominant writer of large requests is now limited sooner while other teams search.
- TLS handshakes and long steps slowed other teams. `tidewrack_pool_cpu_seconds_total{class="search"}` now includes handshakes and searches' reads from the store.
- `annotate` and `import` starved beside other writers of an annotation*.
- `export --unsealed` crawled while the bucket refused writes. `accept-loss` and `backup` failed once the bucket's oldest records had expired.
- A drain or the start of new nodes could wait for good, and nodes were no longer listed as up or down, if the root group's leader was idle when it lost its vote.
- `restore` needs no option for a damaged checkpoint that nothing has relied on*, and each checkpoint takes a write and a deletion more. `backup` copies between two backups whose oldest records have expired.

## 0.3.0 (2027-01-09)

### Upgrading

This release stores format 5, and opens the data of every earlier one. The upgrade can't be undone. From a build before 0.2.0, follow [that release's notes](#upgrading-1) too.

1. Finish or undo any restore, and go through the list below.
2. Stop every node. Nothing has to be flushed.
3. Start them all with the new binary, on the same data folders, addresses and bucket. Open cursors end. Segments change searchers, so disk caches start cold.
4. Load the [alert rules](../docs/alerts.yml) again.

If 0.2.0 has not finished saving spans after an `accept-loss`, they move to the lost and found. Those that it had left out for a damaged object are then listed: put the object back, and run `tidewrack lost-and-found import`.

- A node that listens off loopback without TLS no longer starts. Before the upgrade, give it a certificate or set `TIDEWRACK_ALLOW_PLAINTEXT=true`, which earlier releases ignore. A node on a private address whose bucket is at `http://` URLs of other machines needs neither.
- `tidewrack key create` needs `--scope`. It used to make `full` keys, which read and delete: find them with `key list`, and give senders `write` keys instead.
- If the bucket has or had versioning, allow `s3:ListBucketVersions` and `s3:DeleteObjectVersion`, or deletions stay pending. Nodes then erase the old versions of all segments that they have ever deleted, so copy first any that you want.
- Nodes refuse a store that ignores conditional puts, such as Garage 2.2. [Move the cluster](../docs/changing.md#moving-to-another-bucket) to another first.
- A plain `http://` URL in `AWS_CONTAINER_CREDENTIALS_FULL_URI` must be on loopback, or that of the ECS or EKS agent.
- An attribute that has the name of a computed field, or a name that starts with `note.` or has `->`, now needs quotes, also in `fields`, `count_by` and `sum`: `@"span.status"`.
- `backup` reads only 1 GiB of what an earlier run saw whole. Add `--recheck all` where a run must find decay anywhere in the backup, as it used to.
- `TRACE (a THEN b)` and `REGEX ("a")`, with a space, get a 400. They were read as words, so remove the space in saved queries.
- `tidewrack export` needs nodes of this release, so upgrade them first.
- Annotations reserve one end time, which spans dated after the year 2262 can no longer have.
- The gauge `tidewrack_weight` replaces `tidewrack_rests_total` and `tidewrack_teams_shed_total`.
- The metric `tidewrack_flood_rest_seconds_total` is gone. A limited flood shows in `tidewrack_budget_waiting{budget="ingest_places"}`. `tidewrack_pool_cpu_seconds_total` now includes reading requests and sending replies.

### Added

- [`tidewrack-rig`](../docs/harness.md#the-rig) measures nodes on hundreds of TB that are a few real segments under many names, and checks every answer.
- [Computed fields](../docs/query-language.md#computed-fields): `@span.status`, `@span.duration_ms`, `@span.root`, `@span.trace_id`, paths such as `@input->amount`, and
  `@call.model`, `@call.input_tokens`, `@call.output_tokens` and `@call.tool`, which have each call once. `@field:*` asks for any value.
- [Grouped measures](../docs/api.md#grouped-measures): exact counts, sums, means, extremes and percentiles by up to four keys and by time, in the API, MCP, `tidewrack search` and the page.
- [Following new spans](../docs/api.md#following-new-spans): `snapshot`, `at`, `after` and `wait_ms` in the API and MCP, `search --follow`, and a live mode on the page.
- [Annotations](../docs/api.md#annotations) on traces and spans, which searches see as `@note` fields, with a key scope `annotate`.
- [Transcripts](../docs/api.md#transcripts): a run as one conversation, in the API, MCP, `trace --transcript` and the page.
- [`export --table`](../docs/cli.md#tables) writes matching spans as Parquet or JSON Lines. `export` reads many traces in each request, with `POST /v1/export`.
- [Keys across teams](../docs/teams.md#keys-across-teams), which read some teams or all and expire, and the field `@span.team`.
- [Limits](../docs/teams.md#limits) on a team's ingest and search CPU, and a [request log](../docs/teams.md#the-request-log) with hourly usage, as spans.
- [Later upgrades](../docs/upgrades.md) need no stop, and can be undone until `tidewrack upgrade`.
- [A systemd unit, a container image's recipe, a Helm chart and a Grafana dashboard](../deploy/README.md).
- The [aliases](../docs/query-language.md#aliases) know the keys of Google's ADK and MLflow.
- **A [lost and found](../docs/recovery.md#the-lost-and-found).** `accept-loss` first copies every span in doubt to the bucket. What it does not save is counted in the status, and `tidewrack lost-and-found` and the admin API list, import and discard it.
- Writes go on through [an outage of the bucket](../docs/failures.md#an-outage-of-the-bucket) until a team has its share of the disks or the ledger's memory. A busy team was refused within two minutes. `tidewrack_write_runway_seconds` and an alert say how long is left.
- [Stopping and starting](../docs/changing.md#stopping-and-starting): after a clean stop, a majority starts without the rest. `tidewrack may-stop` says whether a node or a zone can be spared, and reserves that. `drain` takes a zone.
- gRPC's `Health/Check`, and status 12 for unknown methods. The manual has [a load balancer's settings](../docs/deployment.md#a-load-balancer); check your limit on bodies.
- A search's `stats` say [where its time went](../docs/api.md#where-a-searchs-time-went), and `/metrics` has each thread's running and waiting time, messages and new connections between nodes, and fsyncs.
- [`/matches`](../docs/api.md#matches) has `letters` and `is_cut`.
- [Alert rules](../docs/alerts.yml) for a cluster that is down, one node of two, a sick node and unlisted uploads.
- [Rejected spans](../docs/sending-traces.md#rejected-spans) are counted by cause in each team's status and in the metrics, and have an alert. A team's first of each kind is logged.
- A trace's deletion says how many spans it had, so that a mistyped id shows.
- The reply to a sender, and `import`, warn of times that are probably not in nanoseconds.
- **A [backup](../docs/backups.md) costs what is new.** It copies inside the store where it can, and otherwise on all nodes, which need `--backup-hosts` for another store. `restore` uses all cores and resumes, and `--share` divides its reading among machines.
- `backup` flushes the cluster that `--url` or `--dir` names. Otherwise its report says what it lacks.
- The status has `cluster_id` and `erasure_refused`, and the metrics `tidewrack_erasure_refused` and `tidewrack_failed_collections_total`, each with an alert rule.
- A [build profile `dist`](../docs/deployment.md#installing), which takes longer to compile and less CPU for ingest.
- Stores without `DeleteObjects`, AWS's European Sovereign Cloud, and a container's agent that wants no token.
- [Hints](../docs/api.md#hints) for totals that count twice or leave out spans of the same traces, for words outside an alias or in a scope, for numbers sent as strings or doubles, and for filters that match nothing.

### Changed

- [Large clusters](figures-to-0.4.md#a-thousand-processes) cost less: only the root group's voters poll the bucket, and an idle node no longer keeps opening connections. `accept-loss` and `restore` ask through the bucket for 9 s, not 6.
- Ingest takes [about a fifth less CPU](figures-to-0.4.md#the-four-shapes), and under half the fsyncs. An exporter that pauses between its batches is [acknowledged up to 44 ms later](../docs/sending-traces.md#replies).
- Nodes send each other about 1.8 times the bytes for a large team whose requests mix traces, since they no longer compress those again.
- **All of a team's work takes turns in [one queue](../docs/internals/scheduling.md#one-queue).** Ingest gets three times the share of searches, and a write waits at a full door for up to 2.5 s, also over HTTP/2. Once several teams are late, the search that has waited longest goes first. Floods no longer rest, and replies to mistakes are no longer held back.
- A team's writes, searches and merges share [one bounded set of nodes](../docs/scale.md#sizing), and large teams are spread evenly. A small team keeps six coordinators however much it searches.
- A top 20 begins while its read barrier is on its way, and makes one call for a node's tails, their snippets and its directories. It does [less work](search-cost.md) when unsealed spans fill the page. In an outage of the bucket, a page of recent spans rebuilds no old tail.
- Searches of large teams make fewer and shorter reads. After a start, nodes fetch footers and the tables for counts first, and stop once their caches are full. While top 20s read, longer searches keep to 8 MiB in flight for each core.
- A top 20 that must visit thousands of segments takes fewer rounds of reads, and one for frequent words that seldom meet does less work.
- [A slow node](../docs/failures.md#a-slow-node) gets less work, in proportion. One that is starved of CPU loses its work within about a second. It is no longer `sick`, and has the alert `TidewrackNodeSlow`.
- A team that is searched twice within 3 s has [a standby for its unsealed spans](../docs/failures.md#searches-during-a-failure), which takes some CPU and memory during a burst and for a minute after it.
- A node hands over its groups as soon as it is told to stop, also while the bucket is down.
- A group whose leader's process has ended elects another at once, without waiting for a timeout.
- After `accept-loss`, a request that had timed out or got a 503 may be saved in part, if most voters' logs are lost. If they are left, it is no longer saved at all. Searches no longer wait for spans that need a damaged object, and a flush does not wait for the replay.
- An update with the same end, or a request that would get a 412, gets a 503 if its writer fails just after the ledger has answered. Send it again.
- A search by trace and oldest first can keep a team's expired spans in storage for 12 minutes, as one with `TRACE` does. It no longer writes to the bucket.
- MCP's tools take a blank optional argument as left out. `"name": ""` found nothing.
- A search can get a hint without asking. Sums and counts by a field make further searches for it, which `"hint": false` turns off. A count by `@model` or `@tool` gets its hint without those.
- A merge of directories over 1 GiB runs in parts on up to eight nodes, and a restart loses only the parts under way. A very large team has fewer directories to search.
- `flush`, `backup` and `restore` list a large bucket in sixteen ranges at once.
- Merges take about a sixth less CPU, and erasing a trace from a large segment two fifths less.

### Fixed

- **`accept-loss` could drop an acknowledged update** with the rest of its request, and report no loss.
- **`accept-loss` could put a failed or refused version in the place of an acknowledged one,** even with only one machine of five lost.
- **With one log of a group left, `accept-loss` could keep a request that had got a 412,** and destroy the versions that it replaced.
- **After `accept-loss`, one damaged journal record took up to 2 MiB of sound, acknowledged records with it.**
- A thousand nodes that started at once did not form a cluster.
- A node whose handshakes took over 450 ms, as when a crowd of others dialled it, could not be reached.
- In a lasting overload of quick and slow searches, many were refused after most of their work.
- On a store that takes seconds, one stalled read ended a long scan with a 503 while its other reads were landing. A scan that only such a store made too long could get a final 400.
- **The web page's marks.** With `TRACE` beside a filter or an `OR`, it marked spans that had no part in the match. It could misplace a match of over 800 characters.
- **Its conversations.** It showed any JSON with a `role` as a conversation, and left out members that were null or empty.
- **Its use.** It shows the cause of a 503, and retries only those with a hint. Buttons count and reach matches that are out of sight, and a span's name stays in sight.
  *Back* keeps loaded pages, the arrow keys reach the hits and go on after a fold, and a bar in 1970 opens.
- While most clocks were minutes ahead of the bucket's, a node whose clock was far ahead refused requests for spans that were nowhere near expiring.
- A cursor by trace that was made during an outage of the bucket could expire early.
- Log records of `751130b` could double if a team imported them and was then sent them again.
- A store that turned slow could be taken for a full link, and searches got 429s for about 6 s. A queue inside the store that answers out of order is now found later.
- After a power cut during an outage of the bucket, a node with an empty disk could exit after 30 s, and its peers then waited for it.
- In a bucket with versioning a deleted trace stayed as an old version, while `deletions_pending` said 0.
- Two clusters could be founded in one bucket, if its store ignored conditional puts.
- A container's token went in clear to any host that its URL named.
- A founder that was given only the first of several store URLs could get the whole list refused for good.
- `node --help` gave a wrong default of `--replicas` for two nodes.
- After a large request was sent again, ledger nodes held tens of MiB for some seconds without counting them.
- 6,300 keys in one team, or 9,000 teams with a retention, took every ledger node past 1 GiB. 30,000 keys now add about 20 MiB. Keys that would [fill the ledger](../docs/admin-api.md) are refused.
- Converting a span with millions of attributes that 0.1.0 had left unsealed could take a node of 1 GiB past its limit. That node now refuses the team's searches meanwhile.
- `flush` took up to 60 s to fail if the store refused only segments, or only checkpoints.
- While the store failed or was slow, a read could be refused after 7 s. Slow reads and retries no longer move its deadline, so on a store that takes over 0.5 s for every read, long searches can now get a 503 where they were answered late.
- On slow cores, a steady large team was taken for a flood, and writes did not recover from a large burst of searches.
- An idle node refused most of a crowd of cheap counts or sums, with hints of seconds.

## 0.2.0

This release mends [wrong answers](#answers-of-9941ae1-that-may-have-been-wrong), [losses](#data-that-9941ae1-could-lose) and [leaks](#leaks-of-9941ae1).
The [journal](bugs/README.md) has each bug's cause and test, and [Known issues](../docs/known-issues.md) those that are open.

### Upgrading

Three earlier builds say `0.1.0`. Every node must stop for the upgrade, and it can't be undone: earlier builds refuse a data folder or a bucket that this release has used.

| From commit | Format | What happens to its data | Read |
|---|---|---|---|
| `9941ae1` | 3 | It opens as it is. This release stores format 4 | [Changes since `9941ae1`](#changes-since-9941ae1) |
| `751130b` | 2 | Large segments are rewritten in the background, two of each team at a time. Until its turn, one is counted no faster than before | also [since `751130b`](#changes-since-751130b) |
| `d3b1895`, release 0.1.0 | 1 | All is indexed anew in the background, newest first | also [since 0.1.0](#changes-since-010) |

1. Finish or undo any restore. One that an earlier build made can be undone only by that build.
2. Allow `s3:ListBucketMultipartUploads` on the bucket. Without it deleted spans can stay in unfinished uploads, as the log and `tidewrack_uploads_unlisted` say.
   The store must say `NoSuchKey` in its 404s, and take `If-Match` on a PUT for a damaged object to be replaced.
3. See that the data folders' file system punches holes, as ext4, XFS, Btrfs and ZFS do. Otherwise the node warns, and a deleted team's spans stay until their journal files go.
4. Check the nodes' options against [the table below](#options-and-folders). Check the date too, if one machine has both the nodes and the store: retentions now catch up at once.
5. Stop every node. They need not stop cleanly, and nothing has to be flushed.
6. Start them all with the new binary, on the same data folders, addresses and bucket. A node refuses to start while a seed still runs release 0.1.0.

The cluster serves as soon as it is ready. Cursors from before get a 410. Earlier backups can be restored, and once updated only by this release.
One of `751130b` that is spread over several URLs can't be updated, so make a new one.

**From release 0.1.0,** `tidewrack status` and `upgrade_pending_bytes` show what is left to index, and nodes may be restarted meanwhile. A TB of spans as sent takes about 2.4 hours on three
nodes of 4 GiB, and 3 to 4.5 hours of CPU with the merges that follow. That is [scaled from 12 GB](upgrade.md) on a busy machine. Answers follow today's rules throughout, and traces can be read.
A search by text reads the old spans that it needs one by one, so it is slow, and gets a 400 if that takes over 60 s.

### Answers of `9941ae1` that may have been wrong

Ask these again if you rely on them.

| If you used | Then |
|---|---|
| A phrase of over six tokens beside `OR` or `NOT` | A page could miss hits and list false ones. `TRACE` totals and paging by trace could be wrong too |
| `sum`, or `count_by` of a field, with a long phrase that thousands of other spans nearly held | Matches could be left out |
| An `OR` of over eight words or phrases of one alias | It missed a word after a cut colour code in a mixed field |
| `@tool` | It missed calls in JSON below a message field of `gen_ai.choice`, under numbered keys, and nested over 16 deep, and the fields `input` and `output` of a tool's span. `@tool:=` missed those in that event of a tool's span. At nine levels of escapes, a hit depended on the prose beside the call |
| `@event.name` | It missed log records that `751130b` had saved |
| A search of several seconds, while spans were saved and others then deleted or expired | It could lack both |
| An outline or a list of fields in several parts | It could have a hole where spans had expired or were deleted meanwhile |
| HTTP/1.0, as behind a default nginx | A trace that broke off could look whole. `export` and `trace --json` wrote it and exited with 0 |
| `export` through a proxy | It took any 404 for a deleted trace, and exited with 0 without it |
| Paging under a retention | By trace and oldest first, a trace was listed again once its first match had expired. With `TRACE(...)`, later pages missed hits, listed false ones and repeated traces once a deciding span had expired |
| A retention | After a stop, expired spans were served for as long again, and lifting the retention then kept them. They also stayed after a start with clocks that were behind, beside a dead node and a slow clock, and while a single node's gateway was down |
| Counts of log records | Equal records in one request were saved as one. A resend could double a record that `751130b` had saved |
| A team's `spans` in the status | It counted deleted and expired spans, rose when replaced ones expired, and could be too low after `accept-loss` |
| `unknown_fields` | It omitted a field whose spans had all been deleted, replaced or expired |
| MCP's `next` or `read_value` | `next` could miss fields or values, or join two copies of a value, if a span was replaced meanwhile. `read_value` did not find words of a second reading |
| MCP's sums, or `search --fields` | The last digit of a double could change |
| The web page | For `THEN` it showed events in the wrong order, and spans of a `TRACE` that was false. Its marks ignored a pattern's case and a phrase's field, included numbers that failed a comparison, and missed `=` and many patterns. It changed numbers and repeated keys inside JSON. Marks were wrong or missing among lookalikes, outside NFC, in escapes and for long pasted passages, also inside `TRACE(...)` |
| Old disks, or nodes that were paused during a `restore` | Answers could be stale |

### Data that `9941ae1` could lose

Send such spans again if you still have them. That doubles none.

| While | What could happen |
|---|---|
| Sending | These got a full success and were dropped: all but one of a request's equal log records, all in `instrumentation_library_spans` and `_logs`, and a deflate body past the end of its stream. A write that had got a 503 could be committed later, over a newer copy with the same end. A resend was lost with the unsealed copy that it repeated. A request with a long key over many values could be saved so that no node could replay it; it is now replayed |
| Importing | `import` exited with 0 though spans were lost: to a block of zeros, to a cut array, with logs beside spans in one object, or when its output was closed. It dropped sound lines after a cut, and sound spans for limits that belong to one request. Importing an export stripped live spans of unknown protobuf fields |
| Changing the cluster | `drain` could return while writers still put spans on the node, or hand the cluster to nodes with a copy of its bucket. A cluster that had gained nodes or zones could keep too few copies. Replacing a machine under its name while the old one ran could split the ledger. A node that was given a copy of the bucket sealed spans there |
| A message between nodes was late | It could bring back a lifted retention or a deleted team, drain a node's replacement, or undo a drain |
| A node behind a load balancer was paused | On waking it carried out tries that commands had given up. Those could delete a name's next team, set a lifted retention, bring a team back, repeat `drain` or `accept-loss`, or put `import`'s earlier copies over later ones |
| Starting | One start under another address, or on another node's folder, erased the node's ledger. One or two old disks could revive earlier voters. A power cut could empty a folder that had just been copied. A journal file that could not be read had the later ones deleted. A single node took corruption of its last ledger record for a torn write |
| The bucket failed | A proxy's 404 passed for a missing object, and an error inside a 200 for an empty listing. Either could cost a ledger group its teams. `flush` succeeded though a checkpoint was lost |
| Running `accept-loss` | It could drop spans that remaining nodes held: on another node's folder, after a deposed leader's log or a checkpoint of 0.1.0, or in a second loss. It could destroy flushed spans, overwrite a working majority, take nodes of an earlier release for lost, and say that it gave up nothing |
| Restoring | `restore --undo` could lose flushed spans, and changes that the restored cluster had acknowledged. Nodes that were paused during a `restore` went on acknowledging. Holders dropped a sealed extent before a checkpoint had it. The rescue by `export --since` failed without the bucket, and missed spans that started earlier. After `--without-damaged`, a lost span that had replaced another was acknowledged but not saved when it was sent again |
| Backing up | A restore of the destination, or a deletion that landed late, could ruin a backup. Updates did not notice decay. Backups to `gen#1` and `gen#2` overwrote each other. **Run `backup` again,** which now reads the whole backup and copies what is damaged |

### Leaks of `9941ae1`

- Every local user could read the journal. Traffic between nodes was unencrypted by default, and the store of `up` took any key.
- A log that has ever shown an error of the store may hold `AWS_SESSION_TOKEN`. Errors now keep only S3's code.
- `restore` and `accept-loss` brought back keys that had just been revoked, and left a lost team's objects in the bucket.
- A revoked key was still let into `/mcp`, and its searches through a gateway were counted as the team's. It could read no span.
- Deleted text stayed for good in a segment that took too much memory to rewrite: one with a giant span, or from larger nodes. Such a segment, a damaged one or a slow listing kept all of its team's later deletions pending.
- Deleted text stayed in uploads that a crash broke off, in objects of a merge that had started again, and in those that a late upload brought back.
- A deleted team's text stayed in the journals for `--seal-after` plus a minute. Segments that expired in a long outage of the bucket stayed for up to an hour after it.

### Changes since `9941ae1`

#### Options and folders

| What | Now |
|---|---|
| `--peer-tls` | On by default, unless every seed is on loopback. That costs CPU. To turn it off, give all nodes `--peer-tls false`. A plain `--peer-tls` still works |
| `--replicas`, `--ledger-groups` | A value that differs from the cluster's is refused. It had no effect, so leave it out. A cluster that was founded without `--replicas` takes the number that it keeps at present, also after it grows. A restored cluster takes the `--replicas` of its first node |
| `--store-url` | One with `?` or `#` is refused. All from there on was ignored, so cut it off: the data is at the shorter URL, which the error gives. For `up`, pass that as `--store-url`. Founders with several URLs wait until all have the same, and an upgrade refuses a mistyped one. Hosts like `s3-eu-west-1.amazonaws.com` are signed for their own region |
| `--seeds` | They count once all of them have started with the same list |
| `--roles` | No zone gets a majority of holders or voters if the others have enough nodes. So other nodes, and in even zones gateways, [may fill in](../docs/deployment.md#roles-and-zones) |
| A data folder | It belongs to one `--host` and `--peer-port`. To move a node, add one with an empty folder and drain the old. It becomes private to its user, so run tools that copy it as that user. It has a file `probe`, and [temporary files](../docs/deployment.md#the-data-folder) that count against its free space |
| The store of `up` | It takes only the key in a node's `env` in `cluster.json`. On a store with a key, `/_faults` needs `Authorization: Bearer` with the secret key |

#### New limits

| What | Limit | Past it |
|---|---|---|
| [Field names](../docs/sending-traces.md#limits) of one span and its resource | What a node of 1 GiB can index: 180 MiB or more for a small span | 400 |
| A deflate body | Nothing after the end of its stream | 400 |
| [The patterns of a query](../docs/query-language.md#refused-queries) | About 3,500 classes as large as `\w` | 400 |
| A long count's waits | 2 s in all, where it was 2 s for each step | 429 |
| Reads of the store | [What its link carries](../docs/internals/scheduling.md#when-the-link-is-full), and fewer than before when it throttles | 429 |
| Downloads | A budget of their own, `download_bytes`. A giant span waits on disk for its client | 429 |
| A count's temporary file | Room on some coordinator's disk | 503 |
| Updates of one span with equal ends at once | They take turns, so not hundreds | 503 |
| Races to set a team's retention or rotate its keys | They take turns, for 3 s | 503 |
| A client that stops reading | 30 s, where it was 10 s | It is closed |
| A flood of small writes, cheap searches, MCP calls or mistakes | [What other teams' searches can bear](../docs/internals/scheduling.md#one-queue) | It is held back |

#### Requests and commands

- Equal log records in one request are as many spans. Sending such a request again adds those that are missing.
- The partial success names unknown protobuf fields that are not kept. `export` and `trace --json` write the kept ones as `tidewrackUnknownFields`.
- Page through a span's values, one value or MCP's `list_fields` with the new `cursor`. `skip` and `offset` still work, but shift if spans change between calls.
- Paging by trace, oldest first, may write ids to `named/cursors/` in the bucket. While that fails, [its cursor](../docs/api.md#paging) may be 64 KiB long, and under a retention a page that needs more gets a 503.
- After a search with `TRACE(...)`, spans that expire [stay in storage](../docs/promises.md#deletion-and-retention), hidden, for up to 12 minutes, so that its cursor lasts.
- Some counts that take over 60 s get their 400 later, since it now needs proof. The 503 of a read that needs a damaged segment has no retry hint.
- MCP's `initialize`, `ping` and `tools/list`, and calls with a long body, check the key with the ledger, and so can get a 429 or a 503.
- Two more kinds of write can get a 503 while the bucket is down: log records that start among what a team had before the upgrade, and those of a team whose deleted ids
  have [moved to the bucket](../docs/promises.md#deletion-and-retention). Those ids used to fill the ledger, and deletions then got 503s for good.
- A first or a shorter retention gets a 503 while just two clocks answer and are over 10 s apart.
- A retention catches up at once after a stop, as far as the bucket's clock confirms. Until then a longer one gets a 503, as do reads and writes of the spans that expired meanwhile.
- `deletions_pending` falls up to half a minute later after an election or a failed upload. Revoking a key or deleting a team waits for the bucket: 4.7 s if that is down, and otherwise up to 10 s before a 503.
- `flush` lists the bucket, and gets a 503 while a segment is missing or known to be corrupt.
- Commands send [`Tidewrack-Revision`](../docs/api.md#late-requests), which a proxy must pass on, and other clients may. `import` reports a span as rejected if other senders rewrite it, with the same end, without a pause for `--retry-for`, and a round trip takes over a second.
- `import` names every damaged line. Zeros anywhere but before a file's first document give exit status 1.
- `trace --json` prints only once the whole trace has arrived, and keeps one of over 16 MiB in a temporary file until then.
- New: [`…/matches`](../docs/api.md#matches), from which the page takes its marks; [`export --unsealed`](../docs/recovery.md#moving-unsealed-spans); and `Idempotency-Key` and `--request-id`, so that a retry can't lose a new key.

#### Running a cluster

- On SIGTERM a node [waits for every request](../docs/changing.md) that makes progress, where it cut them after 10 s.
- After a power cut, four of five voters wait for the fifth, or for `accept-loss`. They went on after 10 s, which could lose spans.
- A single node waits for the bucket before it serves. It syncs its ledger twice for each commit, and stops at any corruption there. It [can be moved](../docs/changing.md#moving-a-single-node), since a cluster of two can drain one.
- No voter is added or replaced while the bucket is down. A node with an empty folder waits for the bucket if a seed runs, where it exited after 30 s.
- A node that starts seals nothing until others have confirmed its bucket. One that raises the number of replicas or zones is ready once older spans are sealed and the voters have followed.
- A node also fails `/readyz` if it alone has a disk that is too full, fails or hangs while idle, keys that may only read, or uploads that keep failing. So does one with a copy of the bucket,
  or one that another machine has replaced under its name. Every store URL is watched, not only the first.
- The disk cache shrinks when space is short. Journals keep an extent some seconds longer. A seal of over 1 MiB first writes a small record under `named/`, and an update of equal end or an exact resend takes one more write to the log.
- A drain that is broken off is finished by the cluster. A restart of the node ends it, also at this upgrade, and a `drain` that still waits gets a 409. `drain URL` passes over members that have left, and gets a 400 if several others have that URL.
- [`accept-loss`](../docs/recovery.md#a-majority-is-lost-for-good) takes at least 6 s, with or without `--yes`, and waits up to 20 s for the new voters. Its report is longer. It refuses if a running node is out of its reach, and at a damaged checkpoint
  unless given `--give-up-group`. It calls drains off. It saves again all that remaining nodes hold, perhaps of requests that timed out, and searches, `flush` and `drain` wait for that.
- `restore` refuses while it can reach a founder or voter of 0.1.0 or `751130b`, also for a plain copy of their bucket, or a voter that runs without the bucket. `--undo` gives an earlier release its bucket back. `named/charters/` says who has a bucket.
- A cluster that a restore has replaced refuses reads. `export` still works; a program that rescues spans itself must send `Tidewrack-Rescue: 1`. A cluster without its bucket also refuses to delete a team, set a retention or compact.

#### Other fixes

| Where | What no longer happens |
|---|---|
| Memory | A node passed its limit through one `REGEX`, MCP calls with a large `_meta`, a long key over many values, giant spans through a gateway, megabytes of combining marks, or refused writes in an outage. A large request was charged to the ledger 100 ms late. A long `service.name` was stored for each span. Idle TLS connections took five times their allowance, so a node of 1 GiB now keeps 5,200 |
| Stalls | One `REGEX`, or a phrase in text that repeats, kept the CPU from all teams. A slow search of unsealed spans gave its team 503s. A burst that filled the link to the store failed searches for 30 s. Seals waited for merges, and a full writer slowed all. Nodes that were all short of CPU took each other for dead |
| Other teams | Floods slowed them past 2x, and tenfold in the first seconds of one of searches. Slow downloads, stalled uploads, and giant spans that were being sealed or rebuilt got their requests refused |
| Searches | Lone searches got 429s or 503s for good: counts, large pages, very many `TRACE(...)`, a pattern on a span of 20 MB, and text after the upgrade from 0.1.0. Others got a wrong 400: short counts, those on a paused node, an `OR` of hundreds of `@tool` or `:=` branches, many large spans, and paging past very many traces of one start time. A long count started over after any deletion. Throttling refused searches that read nothing. A prefix or comparison took memory that its times or `trace_id` ruled out |
| Reads and writes | A trace with many large resources could not be read, nor its export imported. A steady reader at 100 kB/s was cut off, as were a slow one over HTTP/2 and a download of over 11 minutes whose segments were rewritten. 503s met slow uploads with no valid span, spans with large maps, overlapping requests of over 8 MiB, and quick writers after two or three extents of an outage. gRPC exports timed out at 20 MB from 40 ms away, and got a final error after a node's pause |
| Commands | A paused node hung them, and a broken reply or first connection stopped them. They could not wait over 30 s for a search, page through very long names, or use a slow link. `key revoke` and `team delete` got a 404 after a lost reply, and imports that made one team a 409. `up` remembered a refused `--store-url`, and `accept-loss --dir` failed while `up` waited. The recipe for one team did not wait for its node. MCP cut the match out of a snippet |
| Starting | A mistyped seed, a late record of voters, a damaged snapshot on another node, or seeds that were gone in an outage kept nodes from starting. A torn write passed for corruption. Nodes were unready while they got more votes, and ready while a group had one voter. One that kept restarting kept voters from spreading |
| The bucket | After an outage the disk cache took the ledger's space, and stopped the cluster for good. A late request, a paused `restore`, or a damaged or lost record locked a cluster out of its bucket. `flush` and `compact` hung if it refused only writes. After a loss, one damaged segment stopped a team's reads and writes. One that was put back stayed in `damaged_objects`. `restore` reported merged segments as missing. `backup` failed on a checkpoint that took over 4 s to read, or a decayed `named/place` |
| The upgrade from 0.1.0 | At `--memory-limit 1GiB` a span with 63 MB of CJK text or millions of attributes was never converted. If it was unsealed, `flush` failed and deleted traces stayed in its journal |
| Giant words | A request of spans that each take seconds to index without a pause, such as 67 MB of combining marks, got 503s on a quiet cluster |
| The page | It froze on `REGEX(".*word.*")`, marked only 10,000 matches, lost sight of the chosen span, hid a trace's filters and the raw view's long keys and scope, opened other spans than a bar counted, and dropped a query's line breaks and the address's time range |

### Changes since `751130b`

`9941ae1` has these already.

| What | Now |
|---|---|
| `--disk-cache` | By default a quarter of the disk's free space, in place of 8 GiB. It outlasts a restart, and is erased of deleted and expired spans |
| `team retention` | A script whose retention removes spans must add `--yes`, and write `min` or `months` in place of `m` or `M` |
| `start`, `end` | 10 to 16 digits get a 400, since they are probably not nanoseconds. Write a time early in 1970 in RFC 3339 |
| `@tool:=`, and `count_by` and `fields` of `@tool` | They take only the names of calls. Name the field itself for arguments or results |
| `@tool`, `@input`, `@output` | `@tool` takes the calls out of a model's answer in JSON, and never the prose beside them. The other two go by a GenAI event's name, in log records and span events. That holds for spans of any age |
| A log record | It has one id however it is encoded, and earlier ones keep theirs. It has no parent if its span id has the wrong length. Its event name is also its field `event.name`. That finds an earlier record only if it has a body or a severity, and also an earlier span that looks the same: no kind, status or duration, and `body` first or a severity last |
| A search that can't finish in 60 s | 400, where it was 503 |
| Snippets | In a large segment, a common word that `AND` joins to a much rarer one gets none of its own |
| Requests to the store | A short page's reads are sent twice; `stats.store_copies` counts the copies. A store that throttles gets only what it takes, and searches beyond that a 429 |
| Writes | A busy ledger group commits every 10 ms, which adds about 5 ms. Small writes put up to twice the bytes on the disk. Unsealed spans take about a quarter more memory |
| Memory | That for teams, segments and deleted ids is bounded, and only teams with at least an equal share are refused for it. A node that runs short stops the requests that really hold most. Merges may borrow a fifth of it from the cache. A page of an outline may be shorter than its `limit` |
| Deletion | Past 4 GiB, its rewrites are spread over up to a day. The traces are hidden at once, as before |
| `tidewrack_merge_deferral_milliseconds_total` | It is gone, since seals and merges have one rising priority. Watch `compactions_pending` in `/v1/admin/status` |
| `restore` | It refuses while a node runs on the bucket, and `--undo` takes it back. A cluster that has lost its bucket stops acknowledging |

- **Queries.** New are `REGEX`, `TRACE(a THEN b)`, `traces` for each counted value, and hints for punctuation, a start after the end, strings that are compared or summed, a sum that an event repeats, and a star in quotes. `unknown_fields` checks every name.
- **Searches** of a sending team, of unsealed spans and of passages read less. Counts and histograms on large segments are many times cheaper, grow with the data, and keep their progress when it moves. Later pages by trace don't list the earlier ones again.
  Comparisons are not slowed by other fields in newly saved spans, nor bursts by TLS handshakes. A repeated `TRACE(...)` costs as much as one.
- **Writes** of compressed spans take a quarter less CPU, and a backfill does not wait for the bucket. Many spans of over 32 MiB, and traces with giant names, resources or keys, fit nodes of 1 GiB. A flood's gRPC bodies are charged to its team.
- **Storage.** Many traces in progress store less, and text that never repeats a tenth less, for more bytes read by common phrases. Late replacements and damaged directories have no segments rewritten. Directories are stored in objects of 1 GiB.
- **Failures.** A search asks a second node about 200 ms after one goes quiet, and new segments are cached in two zones. A grown cluster can spare its minority once all are ready. A node stands aside if its disk hangs or large packets pass to few peers or not from the bucket,
  but not if the bucket fails for all. Spans are sealed even if no holder reaches the bucket, and a node that missed writes copies them during an outage. A deleted team or an undeletable object holds up no other. A job that was given up stops within a second.
- **The bucket.** No failed run, second run or mistyped URL harms a backup or its source. Backups finish with objects over 52 GB, on slow links and after a 409. Each URL is signed for its own region, and roles take `AWS_CONTAINER_AUTHORIZATION_TOKEN` and China's STS. `flush` and `compact` get a 503 within 5 s of an outage.
- **Operators.** Status has each team's searches, refusals and CPU, and whether the bucket is in reach. Exports are logged, MCP's refusals are counted, and `/readyz` names the nodes to start. `import` reads the Collector's logs in protobuf, and its files that start with zeros.
- **The page** shows what `TRACE` found, the number that was compared, and a chosen field with its sum. It marks matches after escapes, says when its node is frozen, offers a new search after a 410, and doesn't repeat one that is too long.
- **The harness.** `growth` measures a team that is sending, and `--idle` the compacted one that it did. Benchmarks fail if the store's latency or failures were not as stated. `scale/machine.sh` runs many machines. The test store has `--read-limit`.

### Changes since 0.1.0

`751130b` has these already.

| What | Now |
|---|---|
| Words | One after an escape in plain text, as in `failed\nAssertionError`, is found, and `İ` matches `i`. Real traces take 5% more storage for it |
| `@tokens:>500`, `TRACE(...)` | A comparison and a condition on the trace. They were plain words |
| `@tokens>500`, `[1 TO 5]`, `/a[0-9]+/` | 400. They were plain words |
| Aliases | `@tool` also finds the calls in GenAI and OpenLLMetry model spans, and the arguments and results of OpenInference's and OpenLLMetry's tool spans. It, `@input` and `@output` cover GenAI log records |
| Doubles | `/values`, `/v1/fields`, `trace` and MCP list them, and their fields are not reported as never sent |
| A span with an unreadable value | It is rejected alone, where its request got a 400. The partial success names JSON members that were ignored |
| Retention | It follows the time that most clocks agree on. A span that arrives past it is counted as rejected, and a longer one accepts old spans at once |
| Deadlines and memory | Work that gets done earns time, up to 60 s for a read, whatever the team's size. Results that can't fit in memory get a 400, not a retry hint. A snippet is cut in the middle past 16 KiB. Replies between nodes, unsealed spans and the ledger share requests' memory (`memory_bytes`) |
| `deletions_pending` | It counts a trace until its objects have left the bucket |
| The region | That in an Amazon URL wins over `AWS_REGION` |
| Segments | They grow as large as half of the `compact` nodes can make them, whatever the leader's memory. Large ones store a quarter more and merge more slowly. Directories merge up to 256 GiB, which runs for hours |
| `/readyz` | It fails on a node without the bucket, large packets or CPU. For that an idle node reads one small object each second. A node exits if a background task panics |
| `restore` | It checks every object, and goes on without damaged ones only with `--without-damaged` |

- **Queries.** New are prefixes, whole values (`@model:="gpt-4o"`), curly quotes, quoted field names, hints, `fields`, `count_by` of any field, `sum`, and the filters `name` and `service`.
- **Also new** are log records, `export`, `import` of protobuf, logs and the Collector's files, `backup`, `--store-credentials`, deleting a team, `ingested_bytes`, audit lines, gauges of the nodes that are up, and [alert rules](../docs/alerts.yml).
- **Cheaper** are rare phrases, counts, searches with small caches, and writes. A search reads at most about 600 large segments at once, and a deletion rewrites only those with its trace.
- **Mended.** After `accept-loss`, a lost team's key could read a later team's spans, and a resent span could be dropped. It also recovers a group without voters. Racing drains leave enough nodes, and racing rotations one key.
  Giant arrays and words, millions of keys or names, and odd start times fit nodes of 1 GiB. A search that waits for memory holds up no writes.
- **The bucket.** Uploads carry a checksum, and are read back if the store does not confirm it. Damage shows in status and metrics, and a passing 404 drops no directory. Slow listings and completions, `SlowDown`, chunked replies, and IPv6 beside IPv4 work, and the test store can be slow, send chunks and corrupt uploads.
- **The page.** A count opens exactly its spans, marks obey the filters, and a conversation shows every member. A span opens at its match, the way back keeps your place, an outage is retried, and *Forget key* reaches all tabs.

## 0.1.0 (2027-01-05)

The first release, commit `d3b1895`. Every stored format is version 1, with a committed sample that a test opens. Later releases will open all of them.
A node refuses the data of a later release, and changes nothing in it. Data folders and buckets of builds before this release are not supported.
