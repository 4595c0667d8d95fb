// Package api holds the messages of Quayside's public API, generated from
// proto/quayside/v1. Most programs want package client instead.
package api

//go:generate go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate ../proto
