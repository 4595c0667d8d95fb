package edition2

import "github.com/tidewell/quayside/internal/core/exchange/unposted"

// Unposted is [unposted.Credits].
type Unposted = unposted.Credits

func (x *exchange) noteLeft(u *Unposted, i int, d *draw) {
	if u == nil {
		return
	}
	left := u.Left(i)
	for n, amount := range d.amounts {
		left[n] = 0
		if amount != 0 {
			left[n] = x.availableIn(x.findPurse(d.account, d.assets[n]))
		}
	}
	x.host.Commit()
}

// spares reports whether a draw that has just been taken needs no unposted credit.
func (x *exchange) spares(u *Unposted, d *draw) bool {
	defer x.host.Commit()
	for n, amount := range d.amounts {
		if u != nil && amount != 0 && x.availableIn(x.findPurse(d.account, d.assets[n])) < u.Sum(d.account, d.assets[n]) {
			return false
		}
	}
	return true
}

// willSum fetches the counters that a draw is compared with.
func willSum(u *Unposted, d *draw) {
	for n, amount := range d.amounts {
		if u != nil && amount != 0 {
			u.WillSum(d.account, d.assets[n])
		}
	}
}
