package verifier

import (
	"encoding/json"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
	"github.com/tidewell/quayside/internal/sys/net/budget"
)

// serveRestores answers whatever state the ledger is in, since it is asked while that stands still.
func (n *node) serveRestores(w http.ResponseWriter, _ *http.Request) {
	told := ledgerclient.Restores{Eras: n.Up.Eras.List().Encode()}
	if h := n.Head.Get(); h != nil {
		told.SigningID = h.NextSigningID
	}
	writeJSON(w, told)
}

// A node tells of a loss once it has taken no block for two block times, or for stillness.
const stillness = 3 * time.Second

// lossTeller tells those who are about to restore the ledger what only a reader can still know.
type lossTeller struct {
	*node
	turns *budget.Turns
}

func (n lossTeller) serve(w http.ResponseWriter, r *http.Request) {
	cut, err := strconv.ParseUint(r.URL.Query().Get("cut"), 10, 63)
	if err != nil {
		http.Error(w, "cut must be the number of a block", http.StatusBadRequest)
		return
	}
	h := n.Head.Get()
	if h == nil {
		http.Error(w, "this node is starting", http.StatusServiceUnavailable)
		return
	}
	// The answer reads every key, which would hold up replay. It is of use only once that has stopped.
	if n.Head.AwaitUntil(r.Context(), time.Now().Add(min(2*n.Genesis.BlockTime(), stillness)), func(now *replica.Head) bool { return now.Height > h.Height }) != nil {
		http.Error(w, "this node is still taking blocks", http.StatusServiceUnavailable)
		return
	}
	done, err := n.turns.Take(r.Context())
	if err != nil {
		return // the caller has left
	}
	defer done()
	told := ledgerclient.Loss{Chain: n.ID, Height: h.Height, PostingKey: h.PostingKey, GoesOnFrom: h.Height, GivesSnapshots: n.service != nil, Officers: ledger.Officers(h.Catalog)}
	told.SigningID, told.Seen = h.NextSigningID, n.Lookout.Recalled()
	if h.Height > cut {
		told.GoesOnFrom = follow.KeptBefore(n.Genesis, n.Data, cut)
	}
	saved, restarted := n.RightsAfter(h)
	if restarted {
		told.Height, told.PostingKey, told.Officers = saved.Height, saved.PostingKey, saved.Officers
	}
	if told.Height > cut {
		n.Engine.Read(func(_ uint64, store *state.Store) {
			v := exchange.NewView(store)
			ended := endedAfter(v, cut)
			if told.NextAccount = v.AccountCount(); restarted {
				ended, told.NextAccount = append(ended, savedAfter(saved, cut)...), saved.NextAccount
			}
			told.Revoked = revocations(v, ended)
		})
	}
	writeJSON(w, told)
}

// endedAfter returns the keys that the state's blocks after a cut have revoked or limited, and some from earlier on its day.
func endedAfter(v exchange.View, cut uint64) (ended []exchange.EndedKey) {
	for _, index := range slices.Concat(v.RevokedAfter(cut), v.LimitedAfter(cut)) {
		key, _ := v.Key(index)
		ended = append(ended, exchange.EndedKey{Index: index, Account: key.Account, Revoked: key.Revoked, Owner: key.Owner})
	}
	return ended
}

func savedAfter(saved replica.Rights, cut uint64) (ended []exchange.EndedKey) {
	for key, block := range saved.Ended {
		if block > cut {
			ended = append(ended, key)
		}
	}
	return ended
}

// revocations pairs each revoked key with the oldest of full rights that its account has kept, which is the likeliest to be there at the cut.
// Keys whose limits have changed follow. The state does not say which way, so they lose their grants.
// Guards come last, since the rules find a third owner among the keys that are left.
func revocations(v exchange.View, ended []exchange.EndedKey) (list []era.Revocation) {
	revoked, limited := map[uint64]uint64{}, map[uint64]bool{}
	for _, key := range ended {
		if key.Revoked {
			revoked[key.Index] = key.Account
		} else if !key.Owner {
			limited[key.Index] = true
		}
	}
	keepers := map[uint64]uint32{}
	for _, index := range slices.Sorted(maps.Keys(revoked)) {
		account := revoked[index]
		if _, known := keepers[account]; !known {
			keepers[account] = 0
			for _, other := range v.Keys(account, math.MaxInt) {
				if _, gone := revoked[other.Index]; !gone && !other.Revoked && other.HasFullRights() {
					keepers[account] = uint32(other.Index)
					break
				}
			}
		}
		delete(limited, index)
		if list = append(list, era.Revocation{Key: uint32(index), Keeper: keepers[account]}); len(list) == era.MaxRevoked {
			break
		}
	}
	for _, index := range slices.Sorted(maps.Keys(limited)) {
		list = append(list, era.Revocation{Key: uint32(index), Keeper: uint32(index)})
	}
	guards := guardsOf(ended, revoked)
	guards = guards[:min(len(guards), era.MaxRevoked/2)] // so that neither sort can crowd the other out
	return append(list[:min(len(list), era.MaxRevoked-len(guards))], guards...)
}

// guardsOf names the two oldest owners of each account that has been guarded.
func guardsOf(ended []exchange.EndedKey, revoked map[uint64]uint64) (list []era.Revocation) {
	owners := map[uint64][]uint32{}
	for _, key := range ended {
		if _, gone := revoked[key.Index]; key.Owner && !gone {
			owners[key.Account] = append(owners[key.Account], uint32(key.Index))
		}
	}
	for _, account := range slices.Sorted(maps.Keys(owners)) {
		if keys := slices.Compact(slices.Sorted(slices.Values(owners[account]))); len(keys) >= 2 {
			list = append(list, era.Revocation{Key: frame.GuardAgain + keys[0], Keeper: keys[1]})
		}
	}
	return list
}

func writeJSON(w http.ResponseWriter, told any) {
	body, _ := json.Marshal(told) // ids, numbers and bytes always encode
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = w.Write(body) // a caller that gets less asks again
}
