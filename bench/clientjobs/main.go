// Clientjobs is the Go client's part in sdk/python/bench/compare.py, which explains the jobs.
//
//	clientjobs NETWORK KEY PAYEE FEW MANY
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

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func timed(name string, count int, job func()) {
	began := time.Now()
	job()
	fmt.Println(name, time.Since(began).Seconds()*1e6/float64(count))
}

func main() {
	if len(os.Args) != 6 {
		log.Fatal("usage: clientjobs NETWORK KEY PAYEE FEW MANY")
	}
	ctx := context.Background()
	c := must(client.Open(os.Args[1]))
	signer := must(c.Signer(ctx, must(client.ReadKey(os.Args[2]))))
	payee := must(client.ParseAccount(os.Args[3]))
	few, many := must(strconv.Atoi(os.Args[4])), must(strconv.Atoi(os.Args[5]))
	pay := func() *client.Sent { return must(signer.Send(ctx, client.Transfer(payee, 0, 1))) }
	channel := fmt.Sprintf("payments/%d", payee)
	var cursor client.Cursor
	for update, err := range c.Live(channel).Updates(ctx) {
		if must(update, err).Type == "subscribed" {
			cursor = update.Cursor
			break
		}
	}

	timed("send_one", few, func() {
		for range few {
			check(pay().Accepted(ctx))
		}
	})
	var last *client.Sent
	timed("send_many", many, func() {
		for range many {
			last = pay()
		}
		check(last.Accepted(ctx))
	})
	must(last.Outcome(ctx))
	timed("read_account", 10*few, func() {
		for range 10 * few {
			must(c.Account(ctx, payee))
		}
	})
	timed("read_statement", few+many, func() {
		for _, err := range c.Statement(ctx, payee, nil) {
			check(err)
		}
	})
	timed("relay_feed", few+many, func() {
		live, told := c.Live(), 0
		live.Resume(cursor, channel)
		for update, err := range live.Updates(ctx) {
			told += len(must(update, err).Payments)
			if told == few+many {
				return
			}
		}
	})
}
