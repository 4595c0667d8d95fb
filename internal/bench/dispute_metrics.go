package bench

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"regexp"
	"strconv"

	"github.com/tidewell/quayside/internal/serve"
)

var (
	heapMetric     = regexp.MustCompile(`(?m)^go_memstats_heap_alloc_bytes (\S+)$`)
	moveWorkBucket = regexp.MustCompile(`(?m)^quayside_verifier_move_work_seconds_bucket\{le="(\S+)"\} (\S+)$`)
)

// sampleHeap reads the last ledger node's heap. The least of many samples is close to what is live.
func (s *stagehand) sampleHeap(before, after bool) {
	s.tasks.Go(func() error {
		rows, err := scrape(s.ctx, s.cluster.Ledger[len(s.cluster.Ledger)-1], heapMetric)
		if err != nil {
			return fmt.Errorf("reading a ledger node's heap: %w", err)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		heap, mb := &s.result.LedgerHeapMB, math.Round(rows[0][0]/(1<<20))
		if heap[1] = max(heap[1], mb); before && (heap[0] == 0 || mb < heap[0]) {
			heap[0] = mb
		}
		if after && (heap[2] == 0 || mb < heap[2]) {
			heap[2] = mb
		}
		return nil
	})
}

// sampleMoveWork runs after every block, since a restart empties the histogram.
func (s *stagehand) sampleMoveWork() {
	s.tasks.Go(func() error {
		buckets, _ := scrape(s.ctx, s.cluster.Verifiers[0], moveWorkBucket) // the verifier may have been killed
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, bucket := range buckets {
			if limit, count := bucket[0], bucket[1]; count < buckets[len(buckets)-1][1] {
				s.result.MoveWorkOverS = max(s.result.MoveWorkOverS, limit)
			}
		}
		return nil
	})
}

// scrape returns the numbers that pattern captures in each line of a node's metrics that it matches.
func scrape(ctx context.Context, address string, pattern *regexp.Regexp) (rows [][]float64, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, serve.URL(address)+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	for _, match := range pattern.FindAllStringSubmatch(string(text), -1) {
		row := make([]float64, len(match)-1)
		for i := range row {
			if row[i], err = strconv.ParseFloat(match[i+1], 64); err != nil {
				return nil, err
			}
		}
		rows = append(rows, row)
	}
	if rows == nil {
		return nil, fmt.Errorf("no metric matches %s", pattern)
	}
	return rows, nil
}
