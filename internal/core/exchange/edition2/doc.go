// Package edition2 is the native twin of edition 2's retired image: package rules as release 0.3.0 had it, without its views.
// What it does to a state must never change.
package edition2
