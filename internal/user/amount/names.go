package amount

import (
	"fmt"
	"strings"
)

// Names finds the number of an asset or a market by its name, in any letter case.
type Names struct {
	kind    string
	all     []string
	numbers map[string]uint16
}

// NamesOf indexes the entries of a catalog.
func NamesOf[Entry any](kind string, entries []Entry, name func(Entry) string) Names {
	n := Names{kind: kind, numbers: make(map[string]uint16, len(entries))}
	for number, entry := range entries {
		n.all, n.numbers[strings.ToUpper(name(entry))] = append(n.all, name(entry)), uint16(number)
	}
	return n
}

// Find returns a name's number.
func (n Names) Find(name string) (uint16, error) {
	const mostShown = 32
	number, found := n.numbers[strings.ToUpper(name)]
	switch {
	case found:
		return number, nil
	case len(n.all) > mostShown:
		return 0, fmt.Errorf("there is no %s %.40q; `quayside markets` shows all %s", n.kind, name, Count(len(n.all)))
	}
	return 0, fmt.Errorf("there is no %s %.40q; the %[1]ss are %[3]s", n.kind, name, strings.Join(n.all, ", "))
}
