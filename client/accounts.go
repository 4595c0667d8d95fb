package client

import "github.com/tidewell/quayside/internal/user/accountno"

// FormatAccount writes an account's number for people, with a check letter: 1234 is "1234Y".
func FormatAccount(account uint64) string { return accountno.Format(account) }

// ParseAccount reads an account's number that a person has typed. If it has its check letter, a typing error is refused.
func ParseAccount(text string) (uint64, error) { return accountno.Parse(text) }
