package cli

import (
	"cmp"
	"fmt"

	"github.com/tidewell/quayside/client"
)

// numberFlags go with a number that a restore of the ledger may have given to something else.
type numberFlags struct {
	SigningID *client.ChainID `name:"signing-id" placeholder:"HEX" help:"The signing id under which that number was told. A chain that has been restored needs it."`
}

// checkNumber is given the result of looking the number up, which has kept the client to one history.
func (f numberFlags) checkNumber(c *client.Client, lookUp error) error {
	if lookUp != nil && !client.IsNotFound(lookUp) {
		return lookUp
	}
	if told, now := *cmp.Or(f.SigningID, new(c.Genesis().ID())), c.SeenSigningID(); told != now {
		return fmt.Errorf("%w: a number from before that may now be another's, so look for yours in `quayside statement`. "+
			"For a number from since then, add --signing-id %s", client.ErrRestored, now)
	}
	return lookUp
}

// withdrawalCommand returns the command that shows a withdrawal of which the client has been told.
func withdrawalCommand(c *client.Client, number uint64) string {
	if id := c.SeenSigningID(); id != c.Genesis().ID() {
		return fmt.Sprintf("quayside withdrawal %d --signing-id %s", number, id)
	}
	return fmt.Sprint("quayside withdrawal ", number)
}
