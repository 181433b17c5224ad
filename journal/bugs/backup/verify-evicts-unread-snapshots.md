# Many concurrent runs of `verify` failed each other

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** Up to 8 of 16 runs reported "holds no snapshot" on a healthy shard.

**Cause.** A follower kept only four snapshots whose first reader had not arrived.

**Fix.** It keeps 1,024. Cost: the snapshot of each abandoned command stays for its idle timeout of a minute.

**Test.** `TestNewMarkersKeepSnapshotsWhoseReadersHaveNotArrived`.
