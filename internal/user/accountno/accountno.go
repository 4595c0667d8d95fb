// Package accountno writes and reads accounts' numbers for people. Account 1234 is "1234Y".
//
// The check digit is a letter, so that a number without one still names the same account,
// and so that no spreadsheet takes it for a date or an amount.
package accountno

import (
	"fmt"
	"strconv"
	"strings"
)

// letters leaves out those that look like digits. There are 19, a prime modulo which 18 powers of ten
// differ, so any one wrong digit changes the remainder, and so do any two that are swapped.
const letters = "ACDEFHJKLMNPRTUVWXY"

// Format returns an account's number with its check letter.
func Format(account uint64) string {
	return strconv.FormatUint(account, 10) + string(letters[account%uint64(len(letters))])
}

// HasLetter reports whether text ends in what can only be meant as a check letter.
func HasLetter(text string) bool {
	if text == "" {
		return false
	}
	last := text[len(text)-1] | 0x20
	return 'a' <= last && last <= 'z'
}

// Parse reads an account's number, and checks its letter if it has one.
func Parse(text string) (uint64, error) {
	digits, letter := text, ""
	if HasLetter(text) {
		digits, letter = strings.TrimRight(text[:len(text)-1], " -"), strings.ToUpper(text[len(text)-1:])
	}
	account, err := strconv.ParseUint(digits, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%.30q is not a whole decimal number, with or without a check letter as in %s", text, Format(1234))
	}
	if !strings.HasSuffix(Format(account), letter) {
		// The right letter is not given, since it is more likely a digit that is wrong.
		return 0, fmt.Errorf("account %q has a typing error: its last letter is a check, which does not match; copy it again", text)
	}
	return account, nil
}
