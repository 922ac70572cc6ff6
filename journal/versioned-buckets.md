# Erasing from a bucket with versioning

## The problem

There a deletion only adds a delete marker. A deleted trace's segment stayed as an old version while `deletions_pending` returned to 0, and so did every merge's input.

## Telling such a bucket

| Option | Verdict |
|---|---|
| `GetBucketVersioning`, or `ListObjectVersions` | Each takes a permission that the manual never asked for. On a 403, every plain bucket would have to be doubted |
| `x-amz-version-id` in a put's reply | MinIO sends none while versioning is suspended, though the old versions are still there |
| **The delete marker in a deletion's reply** | Chosen. S3's manual says that a suspended bucket makes markers too, and MinIO's `DeleteObjects` reports them in both states |

A new leader may have deleted nothing yet, so a sweep writes and deletes a probe. It must write it first: MinIO makes no marker for a name that was never used.
MinIO's single `DELETE` reports no marker while versioning is suspended, but single deletes go only to stores that lack `DeleteObjects`.

## Erasing

The object is deleted as before, its versions are listed, and each is deleted by its id. Three rules came from thinking through the races:

- The latest marker goes last. Without it the version behind it is the object again.
- The current version is never touched, since names such as the roll call's are written again after their deletion.
- Only garbage is erased. A live segment that an operator deletes by mistake can still be put back from its version.

That is three more requests for each object, 16 objects at a time. Deleting by id in bulk would need our own `DeleteObjects`, and the listing would remain.
Sweeps list the versions too, which finds what a crash between the two steps left, and what earlier releases left.

## When the store refuses

| Option | Verdict |
|---|---|
| Refuse to start | It would stop a cluster at its upgrade, for a fault that loses nothing |
| Retry as for any failed deletion | All garbage would pile up in the leader's memory, and on S3 each retry adds a marker |
| **Note only the team, and have sweeps find its versions again** | Chosen |

The team's deletions stay pending, or all teams' if the listing is refused. The status, a gauge and the log say which permission is lacking. Sweeps then repeat after 30 times their own length, and stop at a
team's first refusal. So a small bucket notices a new permission within seconds, and a large one within the usual hour.

[Bug 411](bugs/bug-411-locked-versions-keep-deletions-pending.md) has since narrowed which deletions wait, and a sweep no longer stops at a first refusal.

## Tests

The engine's `dialects.rs` and `faults/test_dialects.py`, on the test store's `--versioning`. It was also run once on MinIO 2025-01. Nothing ran on Amazon S3.
