# A restarted router had two rows, and no routers had no count

**Found by** an independent test of the status page in a browser.

**Cause.** A killed process stayed listed until its report expired. The page omitted an empty list.

**Fix.** A process is hidden if it has not reported since another appeared with its user, host and address. The page counts 0 routers.

**Cost.** After `SIGUSR2`, the former process is unlisted until its next report.

**Test.** `TestRestartedRouterIsListedOnce`, `TestPageCountsNoRoutersAndLabelsTheirFigures`.
