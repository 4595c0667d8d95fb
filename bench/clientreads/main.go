// Clientreads is the Go client's part in sdk/python/bench/reads.py, which explains its arguments.
//
//	clientreads NETWORK ROUNDS KIND ACCOUNT MARKET NUMBER
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"github.com/tidewell/quayside/client"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	if len(os.Args) != 7 {
		log.Fatal("usage: clientreads NETWORK ROUNDS KIND ACCOUNT MARKET NUMBER")
	}
	ctx, c := context.Background(), must(client.Open(os.Args[1]))
	whole := func(arg int) uint64 { return must(strconv.ParseUint(os.Args[arg], 10, 32)) }
	account, market, number := whole(4), uint16(whole(5)), uint32(whole(6))
	read := map[string]func() int{
		"order":   func() int { return len(must(c.Order(ctx, account, market, number)).Events) },
		"ticker":  func() int { return len(must(c.Ticker(ctx, market)).Tickers) },
		"tickers": func() int { return len(must(c.Tickers(ctx)).Tickers) },
		"candles": func() int { return len(must(c.Candles(ctx, market, "1m", client.Span{}, number)).Candles) },
		"trades":  func() int { return len(must(c.Trades(ctx, market, number)).Trades) },
		"fills": func() int {
			for page, err := range c.TradePages(ctx, client.TradeQuery{Account: &account, Limit: number}) {
				return len(must(page, err).Trades)
			}
			return 0
		},
		"statement": func() (lines int) {
			for page, err := range c.StatementIn(ctx, account, client.Span{Since: time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)}) {
				lines += len(must(page, err).Lines)
			}
			return lines
		},
	}[os.Args[3]]
	for range whole(2) {
		began := time.Now()
		items := read()
		fmt.Println(items, time.Since(began).Seconds())
	}
}
