# Redis 6 exited while it loaded a portable export with a `#!lua` script

**Found by:** an independent test of import and export.

**Symptom:** Redis 6.2 logged "Can't load Lua script from RDB file" and exited.

**Cause:** Each script was the auxiliary field `lua`, which Redis 5 and 6 compile.

**Fix:** In a portable file, such a script is the field `slotkv-lua`, which only slotkv reads. Version 0.3.0 ignores that field.

**Test:** `TestPortableFileHidesShebangScriptsFromRedis6`.
