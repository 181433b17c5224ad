# Point reads

## Problem

With full-size players a leader was bound by its CPU at 8,000 ops/s, and 16.5 of 38.8 profiled seconds were in Pebble's `Get`,
about 65 µs each. Reading and decompressing blocks was 3.4 s of that. The rest opened and closed an iterator on one
table in each of about nine levels, with a reference count and a block cache lookup for every filter and index on the way.
