# A live import ended with other function libraries than its source

`--finish` succeeded with a library that the source had deleted before a new snapshot, without one that only one shard had deleted, or with either of two versions.
Moving a function to another library, shard by shard, stopped the import until `--restart`, and `import abandon` left the libraries. `import files` replaced a library without `--replace`.

**Cause.** The snapshot and stream of every source shard were replayed into the destination's one set, in any order and without a fence, and the result was never compared.

**Fix.** Each follower keeps its shard's libraries in `--dir`. Only `--finish` and `import release` load them, as one union, before the first slot opens. A library whose code differs between shards or files is reported as unsupported.

**Test.** `TestLibrariesOfAllSourceShardsAreMerged`, `TestReleaseReplacesTheLibrariesOfAFailedFinish` and `TestFileReplacesALibraryOnlyOnRequest`.
