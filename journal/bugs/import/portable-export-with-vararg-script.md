# Redis 6 exited while it loaded a portable export with a script that uses `...`

**Found by:** an independent test of the fixes to import and export.

**Symptom:** Redis 6.2 logged "Can't load Lua script from RDB file" and exited.

**Cause:** Only scripts with `#!` were hidden from Redis 5 and 6. They compile a script as the body of a function without parameters, and so refuse others too.

**Fix:** Every script of a portable file is the field `slotkv-lua`. Redis 5 and 6, and slotkv 0.3.0, no longer load any script from such a file.

**Test:** `TestPortableFileHidesShebangScriptsFromRedis6`, which now permits no field `lua`.
