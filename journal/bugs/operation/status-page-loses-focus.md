# The status page lost the focus when rows reordered, and a phone showed unlabelled figures

**Found by** an independent test of the status page in a browser.

**Cause.** An update deleted the rows that another had passed, and created them again. The routers' cells had no labels.

**Fix.** Such rows are moved, and the focus is restored. The cells have labels.

**Cost.** None.

**Test.** `TestBrowserKeepsTheFocusWhenRowsReorder`, `TestPageCountsNoRoutersAndLabelsTheirFigures`.
