package state

import (
	"bytes"
	"io"
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func imageBytes(t testing.TB, s *Store) []byte {
	var out bytes.Buffer
	require.NoError(t, s.Image().Drain(&out))
	return out.Bytes()
}

func sectionOf(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}

func imageOf(t testing.TB, s *Store) *io.SectionReader { return sectionOf(imageBytes(t, s)) }

type countingReader struct {
	io.ReaderAt
	bytes atomic.Int64
}

func (r *countingReader) ReadAt(to []byte, offset int64) (int, error) {
	r.bytes.Add(int64(len(to)))
	return r.ReaderAt.ReadAt(to, offset)
}

func TestALoadReadsOnlyTheChunksThatDiffer(t *testing.T) {
	s := New()
	for i := range Index(4 * chunkCells) {
		s.Set(i, &Cell{1, 9: byte(i)})
	}
	image, twin := imageOf(t, s), New()
	require.NoError(t, twin.LoadImage(image))
	twin.Set(5, &Cell{7})
	twin.Set(At(3, 0), &Cell{7})

	counted := &countingReader{ReaderAt: image}
	require.NoError(t, twin.LoadImage(io.NewSectionReader(counted, 0, image.Size())))
	require.InEpsilon(t, image.Size()/4, counted.bytes.Load(), 0.01)
	require.Equal(t, s.Root(), twin.Root())
	require.Equal(t, s.Root(), twin.CopyCells().Root())

	require.NoError(t, twin.LoadImage(imageOf(t, New())))
	require.Equal(t, EmptyRoot(), twin.CopyCells().Root())
}

func TestADetachedImageGivesTheSnapshotOfItsMoment(t *testing.T) {
	rng, s, m := filled(3, 500)
	want, image := snapshotOf(t, s), s.Image().Detach()
	scribble(rng, s, m, 100)
	var out bytes.Buffer
	require.NoError(t, image.DrainSnapshot(&out))
	require.Equal(t, want, out.Bytes())
}

func TestADamagedImageIsRefusedAndASoundOneThenLoads(t *testing.T) {
	_, s, m := filled(4, 30)
	sound := imageBytes(t, s)
	for at := 0; at < len(sound); at += 1 + at/8 {
		damaged, twin := slices.Clone(sound), New()
		damaged[at] ^= 1
		require.ErrorIs(t, twin.LoadImage(sectionOf(damaged)), ErrImage, "byte %d", at)
		require.ErrorIs(t, twin.LoadImage(sectionOf(sound[:at])), ErrImage, "%d bytes", at)
		require.NoError(t, twin.LoadImage(sectionOf(sound)))
		agree(t, twin, m)
	}
}

func TestAWitnessSurvivesItsEncoding(t *testing.T) {
	_, s, m := filled(5, 300)
	for _, indexes := range [][]Index{nil, {0}, {Cells - 1}, {6, 7, 8, 9, 15, Cells - 1}, slices.Sorted(maps.Keys(m))[20:90], slices.Collect(maps.Keys(m))} {
		witness, err := DecodePartial(PlanWitness(indexes)(s))
		require.NoError(t, err)
		require.Equal(t, s.Root(), witness.Root())
		for _, i := range indexes {
			require.Equal(t, s.Get(i), witness.Get(i))
			require.Equal(t, s.Prove(i), witness.Prove(i))
		}
	}
}

func FuzzLoadAndDecodePartial(f *testing.F) {
	_, s, m := filled(1, 2)
	f.Add(imageBytes(f, s))
	f.Add(PlanWitness(slices.Collect(maps.Keys(m)))(s))
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := New().LoadImage(sectionOf(data)); err != nil {
			require.ErrorIs(t, err, ErrImage)
		}
		cutPages(data, 0)
		if witness, err := DecodePartial(data); err == nil {
			for _, i := range witness.members.list() {
				require.True(t, VerifyCell(witness.Root(), i, witness.Get(i), witness.Prove(i)))
			}
		}
	})
}
