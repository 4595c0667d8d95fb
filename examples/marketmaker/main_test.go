package main

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFillInAMarketThatIsNotQuotedMovesNoQuote(t *testing.T) {
	m := &maker{last: make([]atomic.Uint64, 1)}
	m.follow(0, 2550)
	m.follow(3, 99)
	require.EqualValues(t, 2550, m.last[0].Load())
}
