package main

// The admin's changes, against what it asked for, and what markets did under them.

import (
	"encoding/binary"
	"slices"
)

// Listing is a change that the admin was told to make. The feed shows only its kind, its number and any account.
type Listing struct {
	Kind    string `json:"kind"`
	Number  int    `json:"number"`
	Market  Market `json:"market,omitzero"`
	Maker   Num    `json:"maker,omitzero"` // in millionths
	Taker   Num    `json:"taker,omitzero"`
	Account Num    `json:"account,omitzero"`
}

// listing finds the terms of a posted change.
func (j *Judge) listing(op Op) Listing {
	shown := Listing{Kind: op.Kind, Number: op.Asset + op.Market, Account: op.To}
	for _, e := range j.events {
		if l := e.Listing; l != nil && l.Kind == shown.Kind && l.Number == shown.Number && l.Account == shown.Account {
			return *l
		}
	}
	return shown
}

// frame follows "The catalog" in docs/contributors/ledger-rules.md. The rules read no symbol.
func (l Listing) frame() []byte {
	actions := []string{1: "list_asset", "list_market", "halt_market", "reopen_market", "close_market", "set_fees"}
	frame := []byte{byte(slices.Index(actions, l.Kind)), 0}
	for _, field := range []int{l.Number, l.Market.Base, l.Market.Quote, int(l.Maker), int(l.Taker)} {
		frame = binary.LittleEndian.AppendUint16(frame, uint16(field))
	}
	for _, field := range []Num{l.Market.Lot, l.Market.Tick, l.Account, 0, 0} {
		frame = binary.LittleEndian.AppendUint64(frame, uint64(field))
	}
	return frame
}

// judgeListings needs no model. Every market of the checker's has a tick of 1.
func (j *Judge) judgeListings() {
	shut, takerRates := map[int]bool{}, map[int]Num{}
	for _, tx := range j.posted {
		for _, op := range tx.Operations {
			for _, trade := range op.Trades {
				if due := (trade.Price*trade.Lots*takerRates[op.Market] + 999_999) / 1_000_000; due+trade.TakerFee > 0 {
					j.check("FEE-1", trade.TakerFee == due, "the taker of %+v owes %d", trade, due)
				}
			}
			switch {
			case op.Kind == "set_fees" && op.Outcome == "ok":
				takerRates[op.Market] = j.listing(op).Taker
			case op.Kind == "halt_market" || op.Kind == "close_market":
				shut[op.Market] = true
			case op.Kind == "reopen_market" && op.Outcome == "ok":
				shut[op.Market] = false
			case !shut[op.Market]:
			case op.Kind == "place_order" || op.Kind == "replace":
				rested := slices.ContainsFunc(op.OrderEvents, func(e OrderEvent) bool { return e.Kind == "rested" })
				j.check("LIST-2", len(op.Trades) == 0 && !rested, "number %d placed an order in a market that takes none: %s", tx.Number, lazy{op})
			case op.Kind == "cancel" || op.Kind == "cancel_all":
				j.check("LIST-3", op.Outcome == "ok" || op.Outcome == "no_such_order", "number %d could not cancel: %s", tx.Number, lazy{op})
			}
		}
	}
}
