// Package bench holds the measuring commands. Each runs production code on
// fresh, seeded traffic, and fails if any answer was wrong.
package bench
