# No critical alert fired for a full disk or fenced slots

`SET` got `OOM` with 17 MiB free, and the rule needed less than 13 MiB.

**Cause.** The rule compared free space with the size of the shard, not with the reserve.

**Fix.** `SlotkvDiskFull` and `SlotkvSlotsFenced` use gauges of the states themselves.

**Test.** `TestMetricsShowAFullDiskAndFencedSlots`. The reproduction evaluates the old rule; its adapted copy requires the gauge exactly when `SET` gets `OOM`.
