package storage

// RewriteBytesPerSecond bounds what a leader spends on writing whole values for changes of their
// parts. It costs three replicas about an eighth of a core; see journal/stored-layout.md.
const RewriteBytesPerSecond = 8 << 20

// TryChargeRewrite reports whether a write of byteCount bytes, for which the caller has a cheaper
// alternative, fits the Overlay's budget for the second of nowMillis. The budget is approximate.
func (t *Txn) TryChargeRewrite(nowMillis int64, byteCount int) bool {
	o, second := t.overlay, nowMillis/1000
	if o.rewriteSecond.Load() != second && o.rewriteSecond.Swap(second) != second {
		o.rewriteBytes.Store(0)
	}
	return o.rewriteBytes.Add(int64(byteCount)) <= RewriteBytesPerSecond
}
