package ledgerclient_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient/light"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/knownbug"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// beforeSigning founds a chain on which an honest node may sign no answer.
var beforeSigning = retired.Images()[2].Hash

// disguise is how a liar signs its answers under one of its names, given a way to sign as each validator.
type disguise func(lie http.Handler, as func(validator int, _ http.Handler) http.Handler) http.Handler

func ownKey(lie http.Handler, as func(int, http.Handler) http.Handler) http.Handler {
	return as(0, lie)
}

func unsigned(lie http.Handler, _ func(int, http.Handler) http.Handler) http.Handler { return lie }

// borrowed passes off an honest validator's answer to another call.
func borrowed(alter func(*http.Request)) disguise {
	return func(lie http.Handler, as func(int, http.Handler) http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			alter(r)
			as(3, lie).ServeHTTP(w, r)
		})
	}
}

func sayBalance(w http.ResponseWriter, r *http.Request, g *genesis.Genesis, balance uint64) {
	_, _ = io.Copy(io.Discard, r.Body)
	w.Header().Set(call.ChainHeader, g.ID().String())
	w.Header().Set("Content-Type", "application/proto")
	_, _ = w.Write(must(proto.Marshal(&api.LedgerGetAccountResponse{Height: 1, Balances: []uint64{balance}})))
}

// outvote lists one liar of four validators under some names, and some honest nodes that answer only after it has.
func outvote(t *testing.T, image merkle.Hash, honest int, names ...disguise) {
	keys := validatortest.Keys(4)
	g := validatortest.Genesis(keys)
	g.Image = image
	as := func(validator int, h http.Handler) http.Handler { return light.SignAnswers(h, keys[validator], g.ID()) }
	var heard atomic.Int32 // names that have been asked again, and so have been counted
	var addresses []string
	for _, name := range names {
		var asked atomic.Int32
		addresses = append(addresses, mockNode(t, name(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if asked.Add(1) == 2 {
				heard.Add(1)
			}
			sayBalance(w, r, g, 999)
		}), as).ServeHTTP))
	}
	for i := range honest {
		addresses = append(addresses, mockNode(t, as(i+1, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if int(heard.Load()) < len(names) {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			sayBalance(w, r, g, 5)
		})).ServeHTTP))
	}
	account, err := must(light.New(g, call.NewClient(), addresses)).Account(t.Context(), genesis.Address{})
	require.NoError(t, err)
	require.Equal(t, []uint64{5}, account.Balances, "the liar was believed")
}

func TestALiarUnderTwoNamesIsOutvoted(t *testing.T) { outvote(t, beforeSigning, 3, unsigned, unsigned) }

func TestALiarWhoseSecondNameReplacesAnotherNodeIsOutvoted(t *testing.T) { // CL112
	for name, second := range map[string]disguise{
		"signed": ownKey, "unsigned": unsigned,
		"with another's old answer":                 borrowed(func(r *http.Request) { r.Header.Set(call.ChallengeHeader, "old") }),
		"with another's answer for another account": borrowed(func(r *http.Request) { r.Body = http.NoBody }),
	} {
		t.Run(name, func(t *testing.T) { outvote(t, beforeSigning, 2, ownKey, second) })
	}
}

func TestALiarWithAQuorumOfNamesIsOutvoted(t *testing.T) { // CL112
	outvote(t, machine.ImageHash(), 2, unsigned, unsigned, unsigned)
}

func TestALiarWithAQuorumOfNamesIsOutvotedOnAChainOfAnEarlierRelease(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "CL112", Symptom: "the liar was believed"}, func(t *testing.T) {
		outvote(t, beforeSigning, 2, unsigned, unsigned, unsigned)
	})
}

func TestAThirdOfTheValidatorsAreBelievedByTheirSignatures(t *testing.T) {
	c, ctx := start(t, 4)
	down := func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }
	up := must(light.New(c.Genesis, call.NewClient(), []string{c.Addresses[0], c.Addresses[1], mockNode(t, down), mockNode(t, down)}))
	_, err := up.BlockHash(ctx, 1)
	require.NoError(t, err)
}

// inProcess answers calls with no socket, by their hosts. A host with no handler is down.
type inProcess map[string]http.Handler

func (p inProcess) Do(r *http.Request) (*http.Response, error) {
	if p[r.URL.Host] == nil {
		return nil, syscall.ECONNREFUSED
	}
	w := httptest.NewRecorder()
	p[r.URL.Host].ServeHTTP(w, r)
	return w.Result(), nil
}

func TestAShortListOfNodesThatSignNothingBearsAFault(t *testing.T) { // LE261
	const down, old, oldLiar, validator = "down", "old", "old liar", "validator"
	for name, c := range map[string]struct {
		image    merkle.Hash
		nodes    []string
		believed bool
	}{
		"one of three is down":             {beforeSigning, []string{down, old, old}, true},
		"one of three lies":                {beforeSigning, []string{oldLiar, old, old}, true},
		"one of four is down":              {beforeSigning, []string{down, old, old, old}, true},
		"two names, and a validator":       {beforeSigning, []string{oldLiar, oldLiar, validator}, false},
		"two names on a whole list":        {beforeSigning, []string{oldLiar, oldLiar, down, down, down}, false},
		"two names, where all nodes sign":  {machine.ImageHash(), []string{oldLiar, oldLiar, down}, false},
		"one of two, which may be the lie": {beforeSigning, []string{oldLiar, down}, false},
	} {
		t.Run(name, func(t *testing.T) {
			keys := validatortest.Keys(5)
			g := validatortest.Genesis(keys)
			g.Image = c.image
			says := func(balance uint64) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { sayBalance(w, r, g, balance) })
			}
			kinds := inProcess{old: says(5), oldLiar: says(999), validator: light.SignAnswers(says(5), keys[0], g.ID())}
			nodes, addresses := inProcess{}, []string{}
			for i, kind := range c.nodes {
				addresses = append(addresses, fmt.Sprint("node:", i+1))
				nodes[addresses[i]] = kinds[kind]
			}
			synctest.Test(t, func(t *testing.T) {
				account, err := must(light.New(g, nodes, addresses)).Account(t.Context(), genesis.Address{})
				if !c.believed {
					require.ErrorIs(t, err, light.ErrUnreachable)
					return
				}
				require.NoError(t, err)
				require.Equal(t, []uint64{5}, account.Balances)
			})
		})
	}
}
