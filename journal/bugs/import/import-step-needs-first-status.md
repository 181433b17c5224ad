# An import failed if one status request failed

**Found by** a developer, by reading the code.

**How it showed.** In a test, a seed that closed one connection or reached no controller failed a step of an import. The latter also failed `backup`.

**Cause.** `RunStep` did not retry its status request, and the retry of the other commands took every error reply as final.

**Fix.** All share one retry, which covers a seed without a controller.

**Test.** `TestCommandsOutlastAFailureOfTheirOnlySeed`.
