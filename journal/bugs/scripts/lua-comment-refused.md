# A Lua line comment that starts with `--[=` was a syntax error

**Found by** an independent test of the commands.

**Symptom.** A script that Valkey runs was refused.

**Cause.** gopher-lua's lexer takes it for a malformed long comment.

**Fix.** The bracket of such a comment is replaced before parsing.

**Test.** `TestLuaEdgeCasesMatchValkey`.
