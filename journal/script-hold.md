# Scripts at a cutover, and the memory of scripts and sorts

## Scripts that stayed on the source

The known weakness was "a script loaded during the hold may stay on the source". Reading the exporter showed a second
case: the drain ended at the last effect on the *moving slots*, so a script loaded in the last round *before* the hold
stayed behind too. `testScriptsAtCutover` loads scripts and reads a moving key in turn, and requires every script whose
load preceded a read that the source served. Without the first change below it lost a script in its third migration.

| Option | Verdict |
| --- | --- |
| Count script loads in the export's replicated `Changes` | It changes when `Handoff` applies, so replicas of two releases could diverge. |
| **The source's leader extends the drain to its last script load** | Volatile state suffices: a hold follows a round that sent everything applied. |
| **Hold new script loads while any slot is held** | Needed for loads after the drain. It delays only the first use of a script, by one hold. |

The cluster test passed without the second change, because the window after the drain is one commit. A unit test
covers it. `EXEC` replaces a command's error by its own text, so the hold is a flag of the execution and not an error value.

## Memory

Scripts shared a fixed 128 MB, and each sort could take up to 128 MB, all outside `--memory`. Both now reserve from the
client memory, a quarter of the budget, instead of from a new share that would shrink the cache of every node. A script
is measured whenever the process has allocated half of its last size (at least 4 MB; it was 32 MB), and reserves that
growth in advance. The cost: at `--memory 256MiB` a script fails at about 43 MB instead of 64.

## Commands during a restore

A slot that a restore had written in part answered from the part, and a read of a sorted set whose pages were still
missing panics. The leader now reads the restore record at the first command on a slot in each tenure, and again after
the slot is flushed, so the steady state pays one atomic load.
