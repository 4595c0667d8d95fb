package act

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// survivor is a listed verifier's word on the blocks after a cut. No disk of the ledger's knows of those.
type survivor struct {
	address string
	ledgerclient.Loss
}

// askSurvivors hears the verifiers that are up, before a restore to cut.
func (s *signer) askSurvivors(ctx context.Context, cut uint64, o Options) {
	ctx, cancel := context.WithTimeout(ctx, survivorPatience)
	defer cancel()
	client := call.NewClient()
	defer client.CloseIdleConnections()
	listed := slices.Concat(s.config.Verifiers, o.Challengers)
	told, failures := make([]ledgerclient.Loss, len(listed)), make([]error, len(listed))
	var calls sync.WaitGroup
	for i, address := range listed {
		calls.Go(func() { told[i], failures[i] = ledgerclient.AskLoss(ctx, client, s.Genesis().ID(), address, cut) })
	}
	calls.Wait()
	for i, address := range listed {
		if failures[i] == nil && s.SigningIDAt(cut).Follows(told[i].SigningID, told[i].Chain) { // its keys' numbers may be others' now
			failures[i] = errors.New("it is on a history that an earlier restore gave up")
		}
		if failures[i] == nil {
			s.survivors = append(s.survivors, survivor{address, told[i]})
		} else {
			o.say("The verifier %s has not said what it knows of any later blocks: %v", address, failures[i])
		}
	}
	known := s.furthest(cut)
	for _, v := range s.survivors {
		if v.Seen > known.Height && !known.SigningID.Follows(v.SigningID, v.Chain) {
			o.say("The verifier %s was restarted, and cannot tell whether it had run blocks %d to %d. If it had not, a key that they revoked will work again.", v.address, known.Height+1, v.Seen)
		}
	}
}

// furthest returns the word of the survivor that has most of the newest history.
func (s *signer) furthest(cut uint64) ledgerclient.Loss {
	best := ledgerclient.Loss{Height: cut, SigningID: s.Genesis().ID()}
	for _, v := range s.survivors {
		if v.Height > cut && v.SigningID.Follows(best.SigningID, v.Chain) || v.Height > best.Height && !best.SigningID.Follows(v.SigningID, v.Chain) {
			best = v.Loss
		}
	}
	return best
}

// checkFollowed refuses a restore after which nobody could rebuild the exchange, since the blocks through pruned are gone.
func (s *signer) checkFollowed(pruned uint64, o Options) error {
	if pruned == 0 || o.Pruned || slices.ContainsFunc(s.survivors, func(v survivor) bool { return v.GivesSnapshots && v.GoesOnFrom >= pruned }) {
		return nil
	}
	return fmt.Errorf("%w: the blocks up to %d are pruned here, and no listed verifier that is up and serves reads has a state between those and the cut, so the exchange could not be rebuilt. "+
		"Start the verifiers, have a challenger serve reads and list it under `snapshot`, or find a later disk or a whole backup. If another ledger node or verifier has what is needed, add --pruned", ErrNotAgreed, pruned)
}

// checkPostingKey refuses to bring back a key that was replaced, perhaps since it was stolen. A script may have the key
// from an old copy of the cluster's folder, so only an owner who is asked can name one that neither the blocks nor a verifier has in use.
func (s *signer) checkPostingKey(a *era.Act, o Options) error {
	later := slices.DeleteFunc(slices.Clone(s.survivors), func(v survivor) bool { return v.Height <= a.Cut.Height })
	inUse := s.State().Operator() == a.Operator || slices.ContainsFunc(later, func(v survivor) bool { return v.PostingKey == a.Operator })
	if o.PostingKey != (genesis.Address{}) && (inUse || o.Ask != nil) {
		return nil
	}
	for _, v := range later {
		if v.PostingKey != a.Operator {
			return fmt.Errorf("the verifier %s says that by block %d the posting key was %s…, and not %s…; name the sequencers' present key with --posting-key. "+
				"To name one that is new to the chain, run this at a terminal without --yes", v.address, v.Height, v.PostingKey.Short(), a.Operator.Short())
		}
	}
	return nil
}

// checkClock refuses a date from which lost accounts' numbers would be given out again. Payments to those would reach strangers.
func (s *signer) checkClock(run []era.Act) error {
	first := s.State().SkipOf(run, uint64(s.Now().UnixMilli()))
	for _, v := range s.survivors {
		if first < v.NextAccount {
			return fmt.Errorf("this machine's clock says %s, from which new accounts would start at %d, and the verifier %s has seen account %d. "+
				"Set the clock, or stop that verifier if it is the one that is wrong", date(s.Now()), first, v.address, v.NextAccount-1)
		}
	}
	return nil
}

// endedRights returns the keys that the furthest survivor saw revoked after the cut, and the offices that it saw change hands.
// A home that has not reached the cut judges those by its own last block, and so may name more.
// It adds those of the run's earlier restores, whose blocks are lost too: a verifier may never have run them.
func (s *signer) endedRights(run []era.Act) (revoked []era.Revocation, vacated []uint16) {
	cut := run[len(run)-1].Cut.Height
	furthest := s.furthest(cut)
	own := ledger.Officers(s.State().Catalog())
	for office, key := range furthest.Officers {
		if office < len(own) && own[office] != key && own[office] != (genesis.Address{}) || office >= len(own) && s.State().Height() < cut {
			vacated = append(vacated, uint16(office))
		}
	}
	revoked = slices.Clone(furthest.Revoked)
	for _, earlier := range run[:len(run)-1] {
		revoked, vacated = union(revoked, earlier.Revoked), union(vacated, earlier.Vacated)
	}
	slices.Sort(vacated)
	return revoked[:min(len(revoked), era.MaxRevoked)], vacated
}

// union appends those of more that the list lacks.
func union[T comparable](list, more []T) []T {
	for _, item := range more {
		if !slices.Contains(list, item) {
			list = append(list, item)
		}
	}
	return list
}

// endRights has a draft end again what the lost blocks had ended.
func (s *signer) endRights(run []era.Act, o Options) {
	a := &run[len(run)-1]
	revoked, vacated := s.endedRights(run)
	if s.State().CarriesRevocations() && (o.Revoke == nil || *o.Revoke > 0) {
		a.Revoked, a.Vacated = revoked, vacated
	} else if len(vacated) > 0 {
		o.say("The lost blocks replaced the admin or an issuer, and this act gives the old key its rights back. Enact those decrees again at once.")
	}
}

// rightsDemands has the owner agree to a draft that ends other rights than this home's verifiers have said.
func (s *signer) rightsDemands(run []era.Act, o Options) []demand {
	a := &run[len(run)-1]
	revoked, vacated := s.endedRights(run)
	atCut, count := s.State().Height() == a.Cut.Height, len(a.Revoked)+len(a.Vacated)
	if !atCut {
		vacated = slices.DeleteFunc(vacated, func(office uint16) bool { return !slices.Contains(a.Vacated, office) })
	}
	if slices.Equal(revoked, a.Revoked) && slices.Equal(vacated, a.Vacated) || atCut && !s.State().CarriesRevocations() || o.Revoke != nil && *o.Revoke == count {
		return nil
	}
	why := fmt.Sprintf("the draft ends %d keys and offices again, and this node's verifiers list %d, or others", count, len(revoked)+len(vacated))
	question := fmt.Sprintf("Start any verifier that is down, and draft anew: %s. To sign all the same, type the draft's count", why)
	return []demand{{question, fmt.Sprint(count), fmt.Sprintf("--revoke %d (%s)", count, why)}}
}
