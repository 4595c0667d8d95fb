package data

import (
	"bytes"
	"context"
	"crypto/subtle"
	"errors"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

func TestAReceiptIsSignedOnlyForWhatOutlastsAPowerLoss(t *testing.T) {
	for changes := 0; ; changes++ {
		w := newWorld(t)
		c := w.first(1)
		w.disk.PowerOffAfter(changes)
		err := w.Put(c.Label, c.data)
		require.Equal(t, err == nil, w.promised(c))
		w.disk.PowerOff()
		if err != nil {
			require.ErrorIs(t, err, ErrDisk)
			w.disk.PowerOn(rand.New(rand.NewPCG(uint64(changes), 0)))
			w.restart() // whatever is left, it starts
			continue
		}
		w.disk.PowerOn(nil)
		require.True(t, w.onDisk(c))
		return
	}
}

// killedAt is a process that dies at its nth sync, while the machine stays up.
type killedAt struct {
	*disktest.Disk
	syncs int
}

type doomedFile struct {
	disk.File
	in *killedAt
}

func (k *killedAt) OpenFile(path string, flag int, mode os.FileMode) (disk.File, error) {
	file, err := k.Disk.OpenFile(path, flag, mode)
	return doomedFile{file, k}, err
}

func (f doomedFile) Sync() error {
	f.in.syncs--
	if f.in.syncs < 0 {
		return errors.New("killed")
	}
	return f.File.Sync()
}

func TestWhatAKilledNodeLeftUnsyncedIsSyncedBeforeItIsPromised(t *testing.T) {
	for syncs, finished := 0, false; !finished; syncs++ {
		w := newWorld(t)
		require.NoError(t, disk.RemoveAll(w.Files.dir)) // so that it is killed while it makes this folder too
		require.NoError(t, disk.SyncDir(w.dir))
		c := w.first(1)
		disk.Mount(w.dir, &killedAt{w.disk, syncs})
		finished = w.Put(c.Label, c.data) == nil
		disk.Mount(w.dir, w.disk)
		w.restart()
		w.put(c) // which writes nothing if the file was found
		w.losePower()
		require.True(t, w.onDisk(c), "killed at sync %d", syncs)
	}
}

func TestAChunkIsKeptForAsLongAsAnyReceiptIsGoodAndNoLonger(t *testing.T) {
	w := newWorld(t)
	c := w.first(1)
	w.put(c)
	w.blocks(ledger.ReceiptBlocks - 1)
	require.True(t, w.onDisk(c), "the next block may hold its receipt")
	w.losePower()
	w.blocks(renewAfter)
	require.Equal(t, ledgerclient.Held, w.Offer([]ledger.Label{c.Label}, time.Now())[0].Code)
	notes, _ := w.Notes()
	require.Equal(t, w.state.Height(), notes[0].Receipt.Height, "an offer renews it")
	for ; notes[0].Receipt.GoodFor(w.state.Height() + 1); w.block() {
		require.True(t, w.onDisk(c))
	}
	require.False(t, w.onDisk(c))
	require.Empty(t, w.entries)
	require.Zero(t, w.used)
}

func TestRivalsAreBothKeptUntilABlockTakesOne(t *testing.T) {
	w := newWorld(t)
	a, b := w.first(1), w.first(2)
	afterA, afterB := w.after(a, 1, 3), w.after(b, 1, 4)
	w.put(a, b, afterA, afterB)
	w.losePower()
	w.hear(a, 1, 2, 3)
	for _, c := range []chunk{b, afterA, afterB} {
		w.hear(c, 3, 4, 5, 6)
	}
	require.Equal(t, []ledger.Label{b.Label, afterB.Label}, w.ready())

	w.hear(a, 4)
	w.block(a.Reference(w.receiptsOf(a))) // as another proposer may
	require.Equal(t, []ledger.Label{afterA.Label}, w.ready())
	require.False(t, w.onDisk(b))
	require.ErrorIs(t, w.Put(b.Label, b.data), ledger.ErrStale)
	w.block(w.Ready(nobody, time.Now())...)
	w.blocks(2 * ledger.ReceiptBlocks)
	require.True(t, w.onDisk(a) && w.onDisk(afterA))
	require.False(t, w.onDisk(afterB))

	require.NoError(t, w.Prune(1))
	require.True(t, !w.onDisk(a) && w.onDisk(afterA))
}

func (w *world) receiptsOf(c chunk) (receipts []ledger.Receipt) {
	for n := 2; n < validators; n++ {
		receipts = append(receipts, w.note(c.Label, n).Receipt)
	}
	return receipts
}

func TestFalseReceiptsGetNothingNamed(t *testing.T) {
	w := newWorld(t)
	c := w.first(1)
	w.put(c)
	w.hear(c, 1, 2)
	forged := w.note(c.Label, 6)
	forged.Receipt.Validator = 5
	w.Hear(forged)
	early := Note{c.Label, c.Receipt(keyOf(4), w.state.ID(), 4, 9)}
	w.Hear(early)
	lighter := c
	lighter.Work--
	w.hear(lighter, 5, 6)
	w.hear(c, 3)
	require.Empty(t, w.ready())
	w.Hear(forged)
	w.hear(c, 6)
	require.Equal(t, []ledger.Label{c.Label}, w.ready())
	require.NoError(t, w.state.Validate(w.Ready(nobody, time.Now())))

	unheld := w.after(c, 1, 2)
	w.hear(unheld, 1, 2, 3, 4, 5, 6)
	require.Len(t, w.ready(), 1, "a proposer names only what it has")
}

func TestAPeersReceiptsAreBounded(t *testing.T) {
	w := newWorld(t)
	c := w.first(1)
	w.reported[6] = maxReported - 3
	for range 10 {
		c.Inbox++ // the operator's signature covers only the hash
		w.hear(c, 6)
	}
	require.Len(t, w.entries, 3)
	w.blocks(ledger.ReceiptBlocks)
	require.Empty(t, w.entries)
}

func TestAProposerWaitsForAValidatorThatIsInStepButNotForLong(t *testing.T) {
	w := newWorld(t)
	c := w.first(1)
	w.put(c)
	w.hear(c, 1, 2, 3, 4)
	awaited := []bool{1: true, 6: true}
	require.Empty(t, w.Ready(awaited, time.Now()))
	require.Len(t, w.Ready(awaited, time.Now().Add(w.blockTime/2)), 1)
	w.hear(c, 6)
	require.Len(t, w.Ready(awaited, time.Now()), 1)
}

func TestChunksThatCanNeverBePostedDoNotKeepOutThoseThatCan(t *testing.T) {
	w := newWorld(t)
	junk := chunk{Number: 100}
	var err error
	for err == nil {
		junk = w.after(junk, chunkFrames, 9)
		err = w.Put(junk.Label, junk.data)
	}
	require.ErrorIs(t, err, ledger.ErrPoolFull)

	var last chunk
	taken := -1
	for err = nil; err == nil; taken++ {
		last = w.after(last, chunkFrames, 1)
		err = w.Put(last.Label, last.data)
	}
	require.GreaterOrEqual(t, taken, 10)
	_, bytes := w.Waiting()
	require.LessOrEqual(t, bytes, (roomBlocks+1)*w.blockBytes())

	require.NoError(t, w.Secure(t.Context(), []ledger.Label{last.Label}, Among([]*ledger.Data{last.data})))
	require.True(t, w.onDisk(last), "what a decided block names needs no room")
}

func TestAChunkIsSignedAgainAfterAChangeOfKeyAndNotSentAgain(t *testing.T) {
	w := newWorld(t)
	c := w.first(1)
	w.put(c)
	w.hear(c, 1, 2, 3, 4)
	w.block(ledger.Sign(operator, w.state.ID(), &ledger.Rotate{Key: keyfile.Public(successor)}))
	require.Empty(t, w.ready())
	again := c.Sign(successor, w.state.ID())
	answers := w.Offer([]ledger.Label{c.Label, again}, time.Now())
	require.Equal(t, []string{"not_operator", ledgerclient.Held}, []string{answers[0].Code, answers[1].Code})
	w.block(w.Ready(nobody, time.Now())...)
	require.Equal(t, c.Hash, w.state.Cursor().Hash)
}

func TestOneSenderIsAskedAndNoneCanHoldAChunkUpForLong(t *testing.T) {
	w, now := newWorld(t), time.Now()
	c := w.first(1)
	offer := func(after time.Duration) string { return w.Offer([]ledger.Label{c.Label}, now.Add(after))[0].Code }
	require.Equal(t, ledgerclient.Wanted, offer(0))
	require.Equal(t, ledgerclient.Coming, offer(0))
	require.Equal(t, ledgerclient.Wanted, w.Arriving(c.Label, now).Code)
	require.Equal(t, ledgerclient.Coming, w.Arriving(c.Label, now).Code)
	require.Equal(t, ledgerclient.Coming, offer(w.blockTime/2))
	for range 2 {
		require.Equal(t, ledgerclient.Wanted, w.Arriving(c.Label, now.Add(w.blockTime)).Code)
		require.Equal(t, ledgerclient.Wanted, offer(w.blockTime))
	}
	c.Signature[0]++
	require.Equal(t, "bad_signature", offer(w.blockTime))
}

func TestAChunkThatOnlyPeersGotIsFetchedPastOneThatLies(t *testing.T) {
	w := newWorld(t)
	w.blockTime = 0
	c := w.first(1)
	ctx, cancel := context.WithCancel(t.Context())
	var fetchers sync.WaitGroup
	defer fetchers.Wait()
	defer cancel()
	asked := make(chan struct{})
	fetchers.Go(func() {
		_ = w.FetchReported(ctx, 6, func(ctx context.Context, _ ledger.Summary) (*ledger.Data, error) {
			close(asked)
			<-ctx.Done()
			return nil, ctx.Err()
		})
	})
	fetchers.Go(func() { _ = w.FetchReported(ctx, 1, Among([]*ledger.Data{c.data})) })
	w.hear(c, 6)
	<-asked
	w.hear(c, 1)
	require.Eventually(t, func() bool { return w.promised(c) }, time.Minute, 5*time.Millisecond)
}

func TestPeersDoNotKeepAnAbandonedChunkAliveBetweenThem(t *testing.T) {
	w := newWorld(t)
	c := w.first(1)
	w.put(c)
	w.blocks(3)
	late := w.note(c.Label, 1)
	w.blocks(ledger.ReceiptBlocks - 3)
	w.Hear(late)
	_, found, pending := w.NextFetch(1, time.Now().Add(time.Hour))
	require.False(t, found || pending)
}

func TestADecidedBlockWaitsForItsChunksFromAnyone(t *testing.T) {
	w := newWorld(t)
	a := w.first(1)
	b := w.after(a, 1, 2)
	asked, done := make(chan struct{}), make(chan error)
	go func() {
		done <- w.Secure(t.Context(), []ledger.Label{a.Label, b.Label}, func(ctx context.Context, of ledger.Summary) (*ledger.Data, error) {
			if of == b.Summary {
				return b.data, nil
			}
			close(asked)
			<-ctx.Done() // every copy is lost
			return nil, ctx.Err()
		})
	}()
	<-asked
	require.Equal(t, ledgerclient.Wanted, w.Offer([]ledger.Label{a.Label}, time.Now())[0].Code)
	w.put(a) // as a sequencer does
	require.NoError(t, <-done)
	w.losePower()
	require.True(t, w.onDisk(a) && w.onDisk(b))
}

func TestADamagedChunkThatWaitsIsDroppedAndOneThatIsPostedIsAnError(t *testing.T) {
	w := newWorld(t)
	c := w.first(1)
	w.put(c)
	require.NoError(t, os.Truncate(w.Path(c.Number, c.Hash), 500))
	_, err := w.Load([]ledger.Label{c.Label})
	require.ErrorIs(t, err, disk.ErrDamaged)
	w.restart()
	require.False(t, w.promised(c))
	_, err = w.Load([]ledger.Label{c.Label})
	require.ErrorIs(t, err, disk.ErrDamaged)
	require.NotErrorIs(t, err, os.ErrNotExist)
}

// FuzzNotes checks that whatever a peer sends has one encoding, and gets nothing named without a quorum.
func FuzzNotes(f *testing.F) {
	f.Add([]byte{})
	f.Add(make([]byte, 2*NoteSize))
	f.Add(bytes.Repeat([]byte{0xff}, NoteSize+1))
	w := newWorld(f)
	c := w.first(1)
	w.put(c)
	w.hear(c, 1, 2)
	fourth := w.note(c.Label, 3).Append(nil)
	f.Fuzz(func(t *testing.T, changes []byte) {
		message := bytes.Repeat(fourth, len(changes)/NoteSize+1)[:len(changes)]
		subtle.XORBytes(message, message, changes)
		notes, err := ReadNotes(message)
		require.Equal(t, len(message)%NoteSize == 0, err == nil)
		for i, note := range notes {
			require.Equal(t, message[i*NoteSize:][:NoteSize], note.Append(nil))
			w.Hear(note)
		}
		require.Empty(t, w.ready())
	})
}

func TestARetainedChunkOutlastsTheReceiptOfALateUpload(t *testing.T) {
	w := newWorld(t)
	c := w.first(1)
	w.Retain([]ledger.Label{c.Label})
	require.NoError(t, w.Write(c.Label, c.data))
	w.put(c)
	w.blocks(ledger.ReceiptBlocks + 1)
	require.True(t, w.onDisk(c))
}
