//go:build !linux

package tcp

func closedByPeer(int) bool { return false }

func unread(int) int { return 0 }
