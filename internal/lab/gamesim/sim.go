// Package gamesim plays the production game, pool and honest strategy against
// the cast of liars, on a toy machine, with no sockets and no clock.
//
// [Run] plays one [Scenario] and checks every invariant of docs/watchers/protocol.md after
// each block. A seed gives a scenario, so a failure can be replayed:
//
//	go test ./internal/lab/gamesim -run TestRandom -first 1234 -seeds 1
//
// [Search] tries every line of play in a tiny game.
//
// The simulated ledger is as unkind as the assumptions allow. An honest move
// takes all of [game.Reaction] blocks to make, liars' transactions reach the pool
// first and at once, pools forget everything now and then, and faulty validators
// propose in a row, with whichever old honest transaction would hurt most.
package gamesim

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

const (
	laneBytes = 6 << 20
	// envelope is what the ledger adds to a game transaction: a key, a signature and a kind.
	envelope = 100
	// remembered is how many old transactions the liars keep to send again.
	remembered = 256
)

var gangKey = game.Key{0xff}

func verifierKey(i int) game.Key { return game.Key{1, byte(i)} }

type sim struct {
	Scenario
	random   *rand.Rand
	config   game.Config
	toy      Toy
	env      game.Env
	state    *game.State
	twin     *game.State // read from a snapshot, and given the same blocks for a while
	pools    []*pool
	balances map[game.Key]uint64
	gang     *cast.Gang
	siege    siege
	hoard    []game.Signed // the first verifier's latest backing through each batch, shortest first
	old      []game.Signed
	check    *checker
	pacer    *pacer // if there is a Pace

	relayEnded uint64
}

type pool struct {
	*game.Pool
	sent map[game.DuelID]int // 1 + the depth of the last move that it took
}

func newPool() *pool { return &pool{game.NewPool(), map[game.DuelID]int{}} }

// Run plays a scenario until every batch is final and every free stake is
// released. It stops with an error at the first broken invariant.
func Run(sc Scenario) (Result, error) {
	m := newSim(sc)
	for !m.finished() {
		if err := m.block(); err != nil {
			return m.check.result, fmt.Errorf("seed %d, block %d: %w", sc.Seed, m.state.Height(), err)
		}
	}
	if err := m.check.end(m.state, m.balances); err != nil {
		return m.check.result, fmt.Errorf("seed %d: %w", sc.Seed, err)
	}
	return m.check.result, nil
}

func newSim(sc Scenario) *sim {
	m := &sim{
		Scenario: sc, random: rand.New(rand.NewPCG(sc.Seed, 2)),
		balances: map[game.Key]uint64{gangKey: sc.Attack.Bonds() * sc.Params.MinBond, relayKey: sc.relayFunds()},
	}
	for range max(sc.Pools, 1) {
		m.pools = append(m.pools, newPool())
	}
	if sc.Siege {
		m.siege.sentAt, m.balances[siegeKey] = map[uint32]uint64{}, (uint64(sc.Params.Tables.Stakes)-sc.bonds())*sc.Params.MinBond
	}
	steps := sc.Params.Steps()
	m.toy = Toy{Real: 1 + m.random.Uint64N(steps)}
	m.env = game.Env{Step: m.toy.Step, Balance: func(k game.Key) uint64 { return m.balances[k] }}
	if sc.Pace != nil {
		m.pacer, m.env.HasFloor = newPacer(), true
		for i := range sc.Pace.Griefers {
			m.balances[grieferKey(i)] = 2 * sc.Params.MinBond
		}
	}
	m.config = game.Config{Params: sc.Params, Opening: m.toy.Root(0), Edition3: func() bool { return sc.Edition3 }}
	for i, v := range sc.Verifiers {
		m.balances[verifierKey(i)] = v.Stake
	}
	m.state = game.New(m.config)
	truth := cast.Truth{Trace: m.toy, Roots: m.roots(0)}
	m.gang = cast.NewGang(m.state, gangKey, sc.Attack, truth, func(i int) cast.Story {
		salt := uint64(i % cmp.Or(sc.Lies, sc.Attack.Count))
		r := rand.New(rand.NewPCG(sc.Seed, salt+3))
		// Fault G3: the last real step, the first of the padding, and the last of all.
		at := pick(r, []uint64{0, m.toy.Real - 1, min(m.toy.Real, steps-1), steps - 1, r.Uint64N(steps), r.Uint64N(steps)})
		lie := cast.Divergence{Story: truth, Steps: steps, At: at, Salt: salt}
		if sc.Chained {
			lie.Orphans = sc.periodOf(sc.Attack.Batch) + 1
		}
		return lie
	})
	m.check = newChecker(sc, m.toy, m.balances)
	m.planOutage()
	return m
}

func (sc Scenario) sealedAt(batch uint64) uint64 { return 1 + (batch-1)*sc.Ledger.BatchBlocks }

// roots returns the roots known to a replay that runs lag blocks behind.
func (m *sim) roots(lag uint64) player.Roots {
	return func(batch uint64) (merkle.Hash, bool) {
		if batch > 0 && (batch > m.state.Sealed() || m.state.Height() < max(m.sealedAt(batch), m.relayEnded)+lag) {
			return merkle.Hash{}, false
		}
		return m.toy.Root(batch), true
	}
}

func (m *sim) allFinal() bool { return m.state.Final().Batch == uint64(m.Batches) }

func (m *sim) finished() bool { return m.allFinal() && m.state.Counts().Stakes == 0 }

func (m *sim) send(signer game.Key, tx game.Tx) error {
	signed := game.Signed{Signer: signer, Tx: tx, Raw: tx.Append(make([]byte, envelope, envelope+128))}
	if len(m.old) < remembered {
		m.old = append(m.old, signed)
	} else if signer != gangKey {
		m.old[m.random.IntN(remembered)] = signed
	}
	if _, ok := tx.(*game.Back); ok && signer == verifierKey(0) {
		m.hoard = append(slices.DeleteFunc(m.hoard, func(old game.Signed) bool { return reach(old) == reach(signed) }), signed)
	}
	var failure error
	for _, pool := range m.pools {
		if m.Partial && signer == gangKey && m.random.IntN(2) == 0 {
			continue
		}
		err := pool.Add(m.state, m.env, signed)
		if move, ok := tx.(*game.Move); ok && err == nil {
			pool.sent[move.Duel] = move.Depth + 1
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}

// pooled reports whether every pool has the move that is due in a duel.
func (m *sim) pooled(d game.Duel) bool {
	return !slices.ContainsFunc(m.pools, func(p *pool) bool { return p.sent[d.ID] != d.Depth+1 })
}

func (m *sim) play() error {
	if m.playRelay() {
		return nil
	}
	if err := m.playLiars(); err != nil {
		return err
	}
	if m.pacer != nil {
		if err := m.playPace(); err != nil {
			return err
		}
	}
	for i := range m.Verifiers {
		if err := m.playVerifier(i); err != nil {
			return err
		}
	}
	return nil
}

func (m *sim) block() error {
	if err := m.play(); err != nil {
		return err
	}
	now := m.state.Height() + 1
	lane := m.pools[now%uint64(len(m.pools))].Build(m.state, m.env, m.Ledger.Slots, laneBytes)
	sound := int(now%uint64(m.Ledger.Validators)) >= m.Faulty
	if !sound {
		lane = m.censor(lane)
	}
	var events []game.Event
	var landed []game.Signed
	for _, signed := range lane {
		tx, err := game.Decode(signed.Raw[envelope:])
		if err != nil {
			return err
		}
		if m.twin != nil {
			_, _ = m.twin.Apply(m.env, signed.Signer, tx) // its hash is compared
		}
		effects, err := m.state.Apply(m.env, signed.Signer, tx)
		if err != nil && sound {
			return fmt.Errorf("R11: the pool built a block with a transaction that changes nothing: %w", err)
		}
		if err == nil {
			landed, events = append(landed, signed), m.settle(events, effects)
		}
	}
	if next := m.periodOf(m.state.Sealed() + 1); next <= uint64(m.Batches) && now == m.sealedAt(next) {
		m.state.EndPeriod(next)
		if m.twin != nil {
			m.twin.EndPeriod(next)
		}
	}
	events = m.settle(events, m.state.EndBlock())
	for _, pool := range m.pools {
		pool.Update(m.state, m.env)
	}
	if m.pacer != nil {
		if err := m.endPace(events); err != nil {
			return err
		}
	}
	if err := cmp.Or(m.check.block(m.state, landed, events, sound), m.checkTwin()); err != nil {
		return err
	}
	if m.Watch != nil {
		m.Watch(m.toy, m.state, events)
	}
	m.planOutage()
	if m.random.IntN(64) == 0 {
		return m.restart()
	}
	return nil
}

func (m *sim) settle(events []game.Event, effects game.Effects) []game.Event {
	for _, t := range effects.Transfers {
		switch t.Kind {
		case game.Lock:
			m.balances[t.Key] -= t.Amount
		case game.Pay:
			m.balances[t.Key] += t.Amount
		case game.Burn:
			m.check.burned += t.Amount
		}
	}
	return append(events, effects.Events...)
}

// censor is a faulty validator's block: nothing, or the liars' part of a sound
// one with old transactions in the slots left.
func (m *sim) censor(lane []game.Signed) []game.Signed {
	// The oldest valid backing costs the verifier its place, and gives it the least.
	var kept []game.Signed
	valid := func(old game.Signed) bool { return m.state.Check(m.env, old.Signer, old.Tx) == nil }
	if at := slices.IndexFunc(m.hoard, valid); at >= 0 && at < len(m.hoard)-1 {
		kept = append(kept, m.hoard[at])
	}
	if m.Seed%2 == 0 {
		return kept
	}
	for _, signed := range lane {
		if signed.Signer == gangKey || signed.Signer == siegeKey {
			kept = append(kept, signed)
		}
	}
	for range min(m.Ledger.Slots-len(kept), len(m.old), 4) {
		kept = append(kept, pick(m.random, m.old))
	}
	return kept
}

func reach(signed game.Signed) uint64 {
	entries := signed.Tx.(*game.Back).Entries
	return entries[len(entries)-1].Batch
}

// checkTwin ends the block at a node that has restarted, which must keep to the others' state.
func (m *sim) checkTwin() error {
	if m.twin == nil {
		return nil
	}
	m.twin.EndBlock()
	if m.twin.Hash() != m.state.Hash() {
		return errors.New("a node that restarted from its saved state has parted from the others")
	}
	return nil
}

// restart starts one node again from the saved state, with an empty pool.
func (m *sim) restart() error {
	restored, err := game.Unmarshal(m.config, m.state.Marshal())
	if err != nil {
		return err
	}
	if restored.Hash() != m.state.Hash() || restored.Held() != m.state.Held() || restored.Counts() != m.state.Counts() {
		return fmt.Errorf("the game differs after saving and loading: %+v, was %+v", restored.Counts(), m.state.Counts())
	}
	m.twin = restored
	// A pool that loses a backing while its sender is down is a further fault.
	if !m.check.outages.down(m.state.Height()+1) && (len(m.pools) > 1 || !m.Siege) {
		m.pools[m.state.Height()%uint64(len(m.pools))] = newPool()
	}
	return nil
}

func (m *sim) playLiars() error {
	for _, cheat := range m.gang.Cheats(m.state, 4) {
		if m.state.Check(m.env, gangKey, cheat) == nil {
			return fmt.Errorf("GAME-8: the game would take an illegal %T", cheat)
		}
	}
	if m.gang.Has(cast.Replay) {
		for range min(len(m.old), 16) {
			old := pick(m.random, m.old)
			for _, pool := range m.pools {
				_ = pool.Add(m.state, m.env, old)
			}
		}
	}
	for _, back := range m.gang.Backings(m.state) {
		_ = m.send(gangKey, back)
	}
	for _, turn := range m.gang.TurnsNow(m.state) {
		if !m.pooled(turn.Duel) {
			if move, err := m.gang.Answer(m.Params, turn); err == nil {
				_ = m.send(gangKey, move)
			}
		}
	}
	m.retire(gangKey)
	return nil
}

func (m *sim) retire(key game.Key) {
	if m.allFinal() {
		for _, release := range player.Retire(m.state, key) {
			_ = m.send(key, release)
		}
	}
}

func (m *sim) playVerifier(i int) error {
	v, key, now := m.Verifiers[i], verifierKey(i), m.state.Height()+1
	if m.pacer != nil && i == 0 {
		v.Lag = m.state.Height() - m.pacer.replayed
	}
	back, err := player.Backing(m.state, key, min(m.balances[key], v.Stake), m.roots(v.Lag+game.Reaction-1))
	if m.Siege && i == 0 {
		m.besiege(back != nil)
	}
	m.retire(key)
	if v.down(now) || i == 0 && m.check.outages.down(now) {
		return nil
	}
	if back != nil {
		if err = m.send(key, back); i == 0 {
			m.check.sent(back, now)
		}
	}
	if err != nil && i == 0 {
		return fmt.Errorf("GAME-1: the honest backing: %w", err)
	}
	for _, d := range player.Due(m.state, key) {
		if now < d.Since+game.Reaction || m.pooled(d) {
			continue
		}
		move, err := player.Answer(m.Params, d, m.toy)
		if err == nil {
			err = m.send(key, move)
		}
		if err != nil {
			return fmt.Errorf("GAME-3: the honest player has no move: %w", err)
		}
	}
	for _, release := range player.Releases(m.state, key) {
		_ = m.send(key, release)
	}
	return nil
}
