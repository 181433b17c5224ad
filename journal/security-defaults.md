# Safe defaults for the peer port, scripts, descriptors and files

## The peer port with users but no TLS

An unauthenticated POST ran `FLUSHALL`, also with a foreign `Origin`. The options were weighed, not measured.

| Option | Assessment |
| --- | --- |
| a secret derived from the users file | The file differs between processes while a password is rotated, and reading its hashes would grant all rights. |
| a key file in the home directory | fails for processes of different users or containers |
| the user ID of the loopback peer | specific to Linux, and wrong behind a proxy |
| a new flag for a shared secret | the same upgrade step as TLS, for a second and weaker mechanism |
| require `--tls-dir` | Chosen. The manual already said to give both flags, and `--plaintext-clients` keeps clients unchanged. |

Without any credentials the custom headers stop a cross-origin request, but not one after DNS rebinding, so the port
also refuses `Origin`.

## Scripts

A read-only user filled the 32 MB through `EVAL_RO`. Not storing those scripts would break clients that send `EVAL_RO`
once and `EVALSHA_RO` afterwards. They are now evictable, under limits of their own, so they cannot displace
`SCRIPT LOAD`. The mark is a key prefix, because a value flag would change the format of existing records, and an
import could then overwrite a permanent script with an evictable one. Recency is kept only in the leader's memory,
since replicating it would turn every `EVALSHA` into a write. A backup omits evictable scripts, because a restore would
make them permanent and could exceed the limit. The first draft published the cache entry before it submitted the
record, so that a concurrent request could have been confirmed without it.

## Descriptors

4,200 idle HTTP connections ended a node with a limit of 4,096. A listener that blocks at its limit would let the same
connections exclude probes and peers, so the servers evict a connection without a request instead. They count through
`ConnState`, because peer streams need the raw socket, which a wrapping listener hides. The store was a second cause:
it could open 4,096 files, while only 2,048 were reserved. One function now divides the limit.

## Files

Changing the mode of `--dir` is one call, but the directory may be a home directory, or a mount point of another
owner. The process sets its umask instead, and restricts the entries that earlier versions created readable.

## Not built

There is no encryption at rest, no revocation list and no restriction of keys. The expected failures are `stored_data_is_unencrypted`, `replaced_certificate_stays_valid` and `role_restricts_no_keys`.
