//go:build !amd64

package state

func prefetch[T any]([]*T) {}
