package era_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/era/eratest"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
)

var keys = eratest.Keys(12)

func pick(places ...int) (picked []ed25519.PrivateKey) {
	for _, place := range places {
		picked = append(picked, keys[place])
	}
	return picked
}

func founded(validators int) *genesis.Genesis {
	g := genesis.Default()
	g.Validators = eratest.SetOf(keys[:validators]...)
	return g
}

func change(from era.Era, members []ed25519.PrivateKey) era.Act {
	return era.Act{Kind: era.Change, Chain: from.Chain, Number: from.Number + 1, Parent: from.ID, Validators: eratest.SetOf(members...)}
}

func restart(kind era.Kind, from era.Era, cut uint64, members []ed25519.PrivateKey) era.Act {
	a := change(from, members)
	a.Kind, a.Number, a.Cut, a.Operator = kind, from.Number+1000, era.Cut{Height: cut, State: merkle.Hash{1}}, a.Validators[0]
	return a
}

func extended(t *testing.T, l era.List, handovers ...era.Handover) era.List {
	t.Helper()
	for _, h := range handovers {
		var err error
		l, err = l.Extend(h)
		require.NoError(t, err)
	}
	return l
}

// replaced returns the handover by which key `place`+5 takes the seat of key `place` among five, from block first.
func replaced(from era.Era, place int, first uint64) era.Handover {
	next := keys[place+1 : place+6]
	return eratest.Handover([]era.Act{eratest.Voted(change(from, next), next...)}, first, next...)
}

func TestAnActNeedsTheOldQuorumEveryNewKeyAndANewQuorum(t *testing.T) {
	from := era.First(founded(5))
	for name, c := range map[string]struct {
		act    era.Act
		voters []int
		want   error
	}{
		"a replacement":                 {change(from, keys[1:6]), []int{1, 2, 3, 4, 5}, nil},
		"a removal":                     {change(from, keys[1:5]), []int{0, 1, 2, 3}, nil},
		"an addition":                   {change(from, keys[:6]), []int{0, 1, 2, 3, 4, 5}, nil},
		"an addition with one key lost": {change(from, keys[:6]), []int{0, 1, 2, 3, 5}, era.ErrVotes},
		"the leaver makes the quorum":   {change(from, keys[1:6]), []int{0, 1, 2, 3, 5}, era.ErrVotes},
		"a silent newcomer":             {change(from, keys[1:6]), []int{0, 1, 2, 3, 4}, era.ErrVotes},
		"two replaced by decree":        {change(from, keys[2:7]), []int{0, 1, 2, 3, 4, 5, 6}, era.ErrMalformed},
		"no change":                     {change(from, keys[:5]), []int{0, 1, 2, 3, 4}, era.ErrMalformed},
		"a key listed twice":            {change(from, pick(0, 1, 2, 3, 4, 5, 5)), []int{0, 1, 2, 3, 4, 5}, era.ErrMalformed},
		"an absent member":              {restart(era.Resume, from, 9, keys[:5]), []int{0, 1, 2, 3}, nil},
		"a lost key replaced":           {restart(era.Restore, from, 9, keys[1:6]), []int{1, 2, 3, 4, 5}, nil},
		"a new key that does not sign":  {restart(era.Restore, from, 9, keys[1:6]), []int{0, 1, 2, 3, 4}, era.ErrVotes},
		"new keys make the quorum":      {restart(era.Restore, from, 9, keys[2:7]), []int{2, 3, 4, 5, 6}, era.ErrVotes},
		"one vote twice":                {restart(era.Resume, from, 9, keys[:5]), []int{0, 1, 2, 2}, era.ErrVotes},
		"a stranger's vote":             {restart(era.Resume, from, 9, keys[:5]), []int{0, 1, 2, 3, 9}, era.ErrVotes},
		"another chain":                 {restart(era.Resume, era.First(founded(6)), 9, keys[:5]), []int{0, 1, 2, 3}, era.ErrStale},
	} {
		act := eratest.Voted(c.act, pick(c.voters...)...)
		require.ErrorIs(t, act.Check(from), c.want, name)
	}
}

func TestAVoteCoversEveryByteOfItsAct(t *testing.T) {
	from := era.First(founded(1))
	act := restart(era.Restore, from, 9, keys[:1])
	act.Move = []byte("move")
	encoded := era.Encode([]era.Act{eratest.Voted(act, keys[0])})
	follow := func(data []byte) error {
		acts, err := era.Decode(data)
		if err == nil {
			_, err = from.Follow(acts)
		}
		return err
	}
	require.NoError(t, follow(encoded))
	for i := range encoded {
		flipped := bytes.Clone(encoded)
		flipped[i] ^= 1
		require.Error(t, follow(flipped), "byte %d", i)
	}
}

func TestOnlyARestoreChangesTheSigningID(t *testing.T) {
	e := era.First(founded(5))
	names, ids := map[string]bool{e.Name(): true}, map[any]bool{e.SigningID: true}
	for i, kind := range []era.Kind{era.Resume, era.Restore, era.Resume, era.Restore} {
		act := restart(kind, e, 9, keys[:5])
		e = act.Opens(e)
		names[e.Name()], ids[e.SigningID] = true, true
		require.Len(t, names, i+2)
		require.Len(t, ids, 1+(i+1)/2)
	}
}

func TestOldHeadersPassAfterEveryValidatorIsReplaced(t *testing.T) {
	g := founded(5)
	l := era.NewList(g)
	for place := range 5 {
		l = extended(t, l, replaced(l.Newest(), place, uint64(100*place+100)))
	}
	l, err := era.DecodeList(g, l.Encode())
	require.NoError(t, err)
	require.Len(t, l.After(3), 2)
	for place, e := range l.All() {
		sign := func(height uint64) []byte {
			return eratest.Sign(eratest.Header(e, height, merkle.Hash{}), 0, keys[place:place+5]...)
		}
		_, err := l.Header(sign(e.First + 50))
		require.NoError(t, err)
		if place < 5 {
			_, err = l.Header(sign(uint64(100*place + 100)))
			require.ErrorIs(t, err, era.ErrLost, "a retired set signs past its era")
		}
		if place > 0 {
			_, err = era.NewList(g).Header(sign(e.First))
			require.ErrorIs(t, err, era.ErrUnknownEra)
		}
	}
}

func TestAnActWithoutItsErasFirstHeaderProvesNothing(t *testing.T) {
	l := era.NewList(founded(5))
	for _, draft := range []era.Act{change(l.Newest(), keys[:4]), restart(era.Restore, l.Newest(), 9, keys[:4])} {
		acts := []era.Act{eratest.Voted(draft, keys[:5]...)}
		opened := draft.Opens(l.Newest())
		opened.First = 10
		for name, header := range map[string][]byte{
			"none":           nil,
			"one liar's":     eratest.Handover(acts, 10, keys[0]).Header,
			"the old era's":  eratest.Sign(eratest.Header(l.Newest(), 10, draft.Cut.State), 0, keys[:5]...),
			"a later header": eratest.Sign(eratest.Header(opened, 11, draft.Cut.State), 0, keys[:4]...),
		} {
			got, err := l.Extend(era.Handover{Acts: acts, Header: header})
			require.Error(t, err, name)
			require.Equal(t, l, got)
		}
		require.Equal(t, opened, extended(t, l, eratest.Handover(acts, 10, keys[:4]...)).Newest())
	}
}

func TestARestoreDropsTheErasPastItsCut(t *testing.T) {
	fresh := era.NewList(founded(5))
	changed := replaced(fresh.Newest(), 0, 101)
	knowing := extended(t, fresh, changed)
	act := eratest.Voted(restart(era.Restore, knowing.Newest(), 80, keys[1:6]), keys[2:6]...)
	restored := eratest.Handover(append(knowing.Acts(), act), 81, keys[2:6]...)

	want := extended(t, fresh, restored)
	require.Len(t, want.All(), 2)
	require.Equal(t, want, extended(t, knowing, restored, changed, restored))
	require.Equal(t, []uint64{0, act.Number}, []uint64{want.At(80).Number, want.At(81).Number})
	require.Len(t, knowing.All(), 2, "a list never changes")
	require.Equal(t, era.Change, knowing.Newest().Kind)

	again := eratest.Voted(restart(era.Restore, want.Newest(), 80, keys[1:6]), keys[2:6]...)
	twice := eratest.Handover(append(want.Acts(), again), 81, keys[2:6]...)
	require.Equal(t, extended(t, fresh, twice), extended(t, want, twice))

	revival := eratest.Voted(restart(era.Restore, want.Newest(), 90, keys[1:6]), keys[2:6]...)
	_, err := fresh.Newest().Follow(append(want.Acts(), revival))
	require.ErrorIs(t, err, era.ErrLost, "era 0 had a block 90, which the first restore gave up")
}

func TestAReaderThatKnowsOnlySomeLostChangesFollowsTheRestore(t *testing.T) { // ER80
	lists := []era.List{era.NewList(founded(5))}
	for place := range 5 {
		lists = append(lists, extended(t, lists[place], replaced(lists[place].Newest(), place, uint64(100*place+100))))
	}
	act := eratest.Voted(restart(era.Restore, lists[5].Newest(), 80, keys[5:10]), keys[6:10]...)
	restored := eratest.Handover(append(lists[5].Acts(), act), 81, keys[6:10]...)
	for _, l := range lists {
		require.Equal(t, extended(t, lists[0], restored), extended(t, l, restored))
	}
}

func TestARetiredSetCannotUndoItsRetirement(t *testing.T) {
	fresh := era.NewList(founded(5))
	l := extended(t, fresh, replaced(fresh.Newest(), 0, 100))
	l = extended(t, l, replaced(l.Newest(), 1, 200))
	act := eratest.Voted(restart(era.Restore, fresh.Newest(), 50, keys[:5]), keys[:4]...)
	_, err := l.Extend(eratest.Handover([]era.Act{act}, 51, keys[:4]...))
	require.ErrorIs(t, err, era.ErrVotes)
}

func TestAResumeThatDropsAnEraIsARollback(t *testing.T) {
	fresh := era.NewList(founded(5))
	l := extended(t, fresh, replaced(fresh.Newest(), 0, 100))
	act := eratest.Voted(restart(era.Resume, fresh.Newest(), 50, keys[:5]), keys[:5]...)
	_, err := l.Extend(eratest.Handover([]era.Act{act}, 51, keys[:5]...))
	require.ErrorIs(t, err, era.ErrRollback)
}

func TestALedgerThatStopsAtAChangeCanResume(t *testing.T) {
	l := era.NewList(founded(5))
	decreed := replaced(l.Newest(), 0, 100).Acts
	act := eratest.Voted(restart(era.Resume, decreed[0].Opens(l.Newest()), 99, keys[1:6]), keys[2:6]...)
	l = extended(t, l, eratest.Handover(append(decreed, act), 100, keys[2:6]...))
	require.Equal(t, eratest.SetOf(keys[1:6]...), l.At(100).Validators)
}

func TestAnActSurvivesJSON(t *testing.T) {
	act := eratest.Voted(restart(era.Restore, era.First(founded(5)), 9, keys[:5]), keys[:4]...)
	text, err := json.Marshal(act)
	require.NoError(t, err)
	require.Contains(t, string(text), `"kind":"restore","chain":"`+act.Chain.String())
	var read era.Act
	require.NoError(t, json.Unmarshal(text, &read))
	require.Equal(t, act, read)
}

// Whatever decodes has one encoding, and extends a list only to the era that was signed.
func FuzzHandover(f *testing.F) {
	l := era.NewList(founded(5))
	honest := replaced(l.Newest(), 0, 100)
	want, err := l.Extend(honest)
	require.NoError(f, err)
	f.Add(honest.Encode())
	f.Add(era.Handover{Acts: []era.Act{{Kind: era.Restore, Revoked: []era.Revocation{{Key: 1}}, Vacated: []uint16{2}}}}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		h, err := era.DecodeHandover(data)
		if err != nil {
			return
		}
		require.Equal(t, data, h.Encode())
		if got, _ := l.Extend(h); got.Newest().Number > 0 {
			require.Equal(t, want.All(), got.All())
		}
	})
}
