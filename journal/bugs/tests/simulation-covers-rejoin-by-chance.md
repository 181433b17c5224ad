# The simulation of the Raft core reached a required case only by chance

**Found by** a developer who changed the core. `TestSimulation` requires a "rejoin of an intact disk" in its 400 default schedules, and any change of the messages yields other schedules.

**Cause.** That rejoin needs a voter that is silent for 3 s after another has rebooted, but a single fault lasts at most 2.1 s.

**Fix and test.** `TestSimulationWithSilentVoters` adds a fault that combines the two, and has taken over the requirement. Its 100 default schedules have 30 to 35 such rejoins in four ranges of seeds. The schedules of `TestSimulation` and their checks are unchanged.
