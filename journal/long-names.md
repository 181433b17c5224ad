# Entries and messages with long names

## Problem

A key, field or member name may have 32 MiB, and a log entry 80 MiB. Background work was bounded by counts, not bytes:
64 keys with 700 KB names that expired together made an entry of 90 MB, which each new leader proposed again.
A review of everything that generates entries or messages found the same kind of fault in these places:

| Source | Size | Fix |
| --- | --- | --- |
| Sweep of keys or hash fields | 64 names, twice each | It starts no further deletion after 1 MiB. |
| Collection of removed sorted-set members | 64 names | The same. |
| A key whose expiry was extended | its name three times | The old index entry stays, and the next sweep deletes it. |
| A long field of a long key | both names twice | The field is deleted by a range over its hash, and the index entry stays. |
| Reads and failed commands that find expired keys | twice their arguments | Every transaction is checked against 68 MiB; the sweeper deletes the rest. |
| Cursor of a migration | two names in base64 plus the record, 92 MB for names of 25 MB | Abbreviated cursor. |
| Cursors of `backup` and `verify` | one name in base64, above the limit of an argument | Abbreviated cursor. |
| Request of a restore | the same | It is split over several arguments. |

## Options that were rejected, by reasoning

- A lower limit for names would not help data that is already stored.
- The shortest separator between two keys is no bound for a cursor: entries of the expiry index with equal times can
  differ only in their last byte. The cursor is 4 KiB of the key plus a hash of all of it. Resolving it scans the keys
  with that prefix, which is quadratic in their number. If a later snapshot lacks the key, the transfer repeats
  that prefix, which is safe because puts are blind.
