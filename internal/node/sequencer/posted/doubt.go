package posted

// doubt says which blocks a replay from genesis must check, though the log made their chunks.
//
// The log may have taken gateways' word on signatures, and a gateway's key may have been stolen since. The remedy
// is to start again from a final state. With no verifier to give one, the view must work it out as a verifier would.
type doubt struct {
	fromGenesis bool
	tip         uint64 // the ledger's when the replay began, once that is known
}

// doubts is given each block in turn, by [View.Execute].
func (v *View) doubts(height, window uint64) bool {
	d := &v.doubt
	d.fromGenesis = d.fromGenesis || height == 1
	if d.fromGenesis && d.tip == 0 && !v.tipUnknown.Load() {
		d.tip = v.Ledger.Tip().Height
	}
	return d.fromGenesis && (d.tip == 0 || height+window <= d.tip)
}
