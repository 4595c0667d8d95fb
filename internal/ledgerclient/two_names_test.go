package ledgerclient_test

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ledgerclient/light"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/knownbug"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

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

// outvote lists one liar of four validators under some names, and some honest nodes that answer only after it has.
func outvote(t *testing.T, honest int, names ...disguise) {
	keys := validatortest.Keys(4)
	g := validatortest.Genesis(keys)
	as := func(validator int, h http.Handler) http.Handler { return light.SignAnswers(h, keys[validator], g.ID()) }
	answer := func(w http.ResponseWriter, r *http.Request, balance uint64) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set(call.ChainHeader, g.ID().String())
		w.Header().Set("Content-Type", "application/proto")
		_, _ = w.Write(must(proto.Marshal(&api.LedgerGetAccountResponse{Height: 1, Balances: []uint64{balance}})))
	}
	var heard atomic.Int32 // names that have been asked again, and so have been counted
	var addresses []string
	for _, name := range names {
		var asked atomic.Int32
		addresses = append(addresses, mockNode(t, name(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if asked.Add(1) == 2 {
				heard.Add(1)
			}
			answer(w, r, 999)
		}), as).ServeHTTP))
	}
	for i := range honest {
		addresses = append(addresses, mockNode(t, as(i+1, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if int(heard.Load()) < len(names) {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			answer(w, r, 5)
		})).ServeHTTP))
	}
	account, err := must(light.New(g, call.NewClient(), addresses)).Account(t.Context(), genesis.Address{})
	require.NoError(t, err)
	require.Equal(t, []uint64{5}, account.Balances, "the liar was believed")
}

func TestALiarUnderTwoNamesIsOutvoted(t *testing.T) { outvote(t, 3, unsigned, unsigned) }

func TestALiarWhoseSecondNameReplacesAnotherNodeIsOutvoted(t *testing.T) { // CL112
	for name, second := range map[string]disguise{
		"signed": ownKey, "unsigned": unsigned,
		"with another's old answer":                 borrowed(func(r *http.Request) { r.Header.Set(call.ChallengeHeader, "old") }),
		"with another's answer for another account": borrowed(func(r *http.Request) { r.Body = http.NoBody }),
	} {
		t.Run(name, func(t *testing.T) { outvote(t, 2, ownKey, second) })
	}
}

func TestALiarWithAQuorumOfNamesIsOutvoted(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "CL112", Symptom: "the liar was believed"}, func(t *testing.T) { outvote(t, 2, unsigned, unsigned, unsigned) })
}

func TestAThirdOfTheValidatorsAreBelievedByTheirSignatures(t *testing.T) {
	c, ctx := start(t, 4)
	down := func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }
	up := must(light.New(c.Genesis, call.NewClient(), []string{c.Addresses[0], c.Addresses[1], mockNode(t, down), mockNode(t, down)}))
	_, err := up.BlockHash(ctx, 1)
	require.NoError(t, err)
}

func TestThreeNodesOfAnEarlierReleaseAnswerWithOneDown(t *testing.T) {
	const symptom = "two honest answers were not enough"
	knownbug.Expect(t, knownbug.Bug{ID: "LE261", Symptom: symptom}, func(t *testing.T) {
		g := validatortest.Genesis(validatortest.Keys(5))
		ctx, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		var heard atomic.Int32 // nodes that have been asked again, and so have been counted
		addresses := []string{mockNode(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })}
		for range 2 {
			var asked atomic.Int32
			addresses = append(addresses, mockNode(t, func(w http.ResponseWriter, _ *http.Request) {
				if asked.Add(1) == 2 && heard.Add(1) == 2 {
					giveUp()
				}
				w.Header().Set(call.ChainHeader, g.ID().String())
				w.Header().Set("Content-Type", "application/proto")
				_, _ = w.Write(must(proto.Marshal(&api.LedgerGetAccountResponse{Height: 1})))
			}))
		}
		_, err := must(light.New(g, call.NewClient(), addresses)).Account(ctx, genesis.Address{})
		require.NoError(t, err, symptom)
	})
}
