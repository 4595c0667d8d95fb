package bench

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"regexp"
	"strconv"
	"sync"

	"github.com/tidewell/quayside/internal/sys/net/serve"
)

var heapMetric = regexp.MustCompile(`(?m)^go_memstats_heap_alloc_bytes (\S+)$`)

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
		heap[1] = max(heap[1], mb)
		if before && (heap[0] == 0 || mb < heap[0]) {
			heap[0] = mb
		}
		if after && (heap[2] == 0 || mb < heap[2]) {
			heap[2] = mb
		}
		return nil
	})
}

// scrape returns the numbers that pattern captures in each line of a node's metrics that it matches.
func scrape(ctx context.Context, address string, pattern *regexp.Regexp) ([][]float64, error) {
	text, err := metricsOf(ctx, address)
	rows := numbersIn(text, pattern)
	if err == nil && rows == nil {
		err = fmt.Errorf("no metric matches %s", pattern)
	}
	return rows, err
}

// metricsClient is made on first use, by when the cluster's authority is trusted.
var metricsClient = sync.OnceValue(serve.NewClient)

func metricsOf(ctx context.Context, address string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, serve.URL(address)+"/metrics", nil)
	if err != nil {
		return "", err
	}
	response, err := metricsClient().Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return "", err
	}
	return string(text), nil
}

func numbersIn(metrics string, pattern *regexp.Regexp) (rows [][]float64) {
	for _, match := range pattern.FindAllStringSubmatch(metrics, -1) {
		row := make([]float64, len(match)-1)
		for i := range row {
			row[i], _ = strconv.ParseFloat(match[i+1], 64) // the format has nothing else there
		}
		rows = append(rows, row)
	}
	return rows
}
