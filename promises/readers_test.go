package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
)

func TestAReaderResumesACopyAtTheHighestBlockThatItHasSeen(t *testing.T) { // LV100
	for method, want := range map[string][]Num{"WatchBook": {0, 57, 57}, "WatchOrders": {0, 57, 57}, "WatchTrades": {0, 0, 0}} {
		asked, told := make(chan Num), make(chan Num)
		r := &Run{rec: new(Recorder), api: newClient(nil)}
		r.readers.begin(t.Context())
		verifier := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			var query Query
			if body, err := io.ReadAll(request.Body); err != nil || json.Unmarshal(body[5:], &query) != nil {
				return
			}
			select {
			case asked <- query.Height:
				_, _ = w.Write(envelope(0, encode(Answer{Height: <-told})))
			case <-r.readers.ctx.Done():
			}
		}))
		t.Cleanup(verifier.Close)
		r.Cluster = &Cluster{Nodes: []*Node{{Role: "verifier", URL: verifier.URL}}}
		r.readers.Go(func() { r.follow("reader", method, Query{}) })
		var got []Num
		for _, height := range []Num{57, 56, 58} {
			got = append(got, <-asked)
			told <- height
		}
		r.readers.stop()
		if !slices.Equal(got, want) {
			t.Errorf("%s was opened at the heights %v, want %v", method, got, want)
		}
	}
}
