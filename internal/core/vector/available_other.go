//go:build !amd64

package vector

func available() []*Kernels { return nil }
