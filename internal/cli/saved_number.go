package cli

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tidewell/quayside/client"
)

// numberFlags go with a number that a restore of the ledger may have given to something else.
type numberFlags struct {
	SigningID *client.ChainID `name:"signing-id" placeholder:"HEX" help:"The signing id under which that number was told. A chain that has been restored needs it."`
}

// history returns the look-ups for the number.
func (f numberFlags) history(c *client.Client) client.Feeds {
	return c.Under(cmp.Or(f.SigningID, new(c.Genesis().ID())).String())
}

// adviseSigningID puts a look-up's refusal of its number in the commands' terms.
func adviseSigningID(err error) error {
	if other, ok := errors.AsType[*client.NumberError](err); ok {
		return fmt.Errorf("%w: a number from before that may now be another's, so look for yours in `quayside statement`. "+
			"For a number from since then, add --signing-id %s", client.ErrRestored, other.SigningID)
	}
	return err
}

// withdrawalCommand returns the command that shows a withdrawal of which the client has been told.
func withdrawalCommand(c *client.Client, number uint64) string {
	if id := c.SeenSigningID(); id != c.Genesis().ID() {
		return fmt.Sprintf("quayside withdrawal %d --signing-id %s", number, id)
	}
	return fmt.Sprint("quayside withdrawal ", number)
}
