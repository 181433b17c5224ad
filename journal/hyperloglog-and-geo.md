# HyperLogLog and geospatial indexes

Both are views of types that exist, a string and a sorted set, so migration, failover, backup and the stored layout needed
nothing. The decisions were about how closely to follow Valkey.

## HyperLogLog

| Question | Options | Choice |
| --- | --- | --- |
| A library | The Go sketches that we know have their own hash or stored form. | Written here, since the stored bytes are the requirement. |
| Updating a sparse sketch | Decode, update and encode canonically; or split the run in place and coalesce five runs, as Valkey does. | In place. Valkey's form is not canonical, and its size decides when a sketch turns dense, so only this gives the same bytes. |
| The cached count | Store it in `PFCOUNT`, as Valkey does; or never. | Never. A read would become a replicated write of 12 KB under an exclusive lock, to save one pass over 16,384 registers. |

So two equal sketches can differ in bytes 8 to 15, and in their encoding if the source has another `hll-sparse-max-bytes`. The
importer compares registers, and ignores the `PFCOUNT` that a source replicates.

The differential test found two differences, both on corrupt sketches, and we kept both. Valkey keeps the earlier elements of a `PFADD`
that fails, where every command here is atomic. And it accepts a last run whose second byte is missing.

## Geo

Valkey searches the cell of the center and its eight neighbours, at a size that it estimates from the radius. We compute the exact bounding
rectangle, and cover it with at most 16 aligned blocks. That needs no special cases for poles or the antimeridian, and a property test
checks the cover on 500,000 points. The cost is that an unsorted reply has another order, which no document specifies.

| `COUNT` on a large area | Verdict |
| --- | --- |
| Collect all matches and sort, as Valkey does | The nearest 10 of a million members would need the memory of all. |
| A first pass for the distance of the last match | Twice the trigonometry for every ordinary search. |
| Add a match only if it beats the current tenth | Scores approach the center gradually, so most matches would be added. |
| The sorter drops its excess whenever it holds twice the count | Chosen. A stored result spills to disk through the same sorter. |

Go's sine and the C library's can differ in the last bit, and a source replicates `GEOSEARCHSTORE` itself, not its result. A `STOREDIST`
score or an `ANY` selection can therefore differ after a live import. A tolerance in the comparison would have hidden real differences,
so that became a reason for `--repair` ([import](import-and-export.md)).

## Lua

`cjson.encode_max_depth` lets a script ask for two billion levels, and a Go stack above 1 GB ends the process. Each level is now charged as
memory. The new cases changed the random sequence of the differential test, which then found an old difference: `tonumber` ends at a zero byte in Lua.
