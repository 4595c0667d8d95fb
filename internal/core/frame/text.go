package frame

import (
	"encoding/hex"
	"fmt"
)

// name returns the stable name of an enumeration's value.
func name[T ~uint8](value T, names ...string) string {
	if int(value) < len(names) && names[value] != "" {
		return names[value]
	}
	return fmt.Sprintf("undefined(%d)", uint8(value))
}

func (k OpKind) String() string {
	if k.isControl() {
		return name(k>>tagFlagsShift, "", "add_paying_key", "approve", "use_approval", "guard", "unguard")
	}
	if k.IsOnEarmark() {
		return name(k>>tagFlagsShift, "", "earmark", "release_earmark", "return_earmark")
	}
	if k&tagKind == RemoveEnded && k <= RevokeGrants {
		return name(k>>tagFlagsShift, "remove_ended", "collect_fees", "hold_trading", "resume_trading",
			"revoke_public_key", "keep_key", "revoke_other_keys", "revoke_grants")
	}
	return name(k, "", "transfer", "place_order", "cancel", "cancel_all", "withdraw", "open_account", "add_key", "revoke_key",
		"", "", "replace", "grant", "sweep", "cancel_after")
}

func (s Side) String() string { return name(s, "buy", "sell") }

func (t TimeInForce) String() string { return name(t, "gtc", "ioc", "post_only", "fok") }

func (k Kind) String() string { return name(k, "sequenced", "deposit", "forced", "upgrade", "listing") }

func (f flaw) String() string {
	return name(f, "no flaw",
		"the body ends in the middle of a field",
		"a varint is not in its shortest form or passes 64 bits",
		"an order id passes 32 bits",
		"an operation is of an unknown kind",
		"an operation's tag has undefined flags",
		fmt.Sprintf("there are more than %d operations", MaxOps),
		"bytes follow the last operation",
		fmt.Sprintf("a readable reference is not 1 to %d bytes of printable ASCII", MaxReferenceText),
		"the last block is 0",
		"a key's highest fee is 0",
		fmt.Sprintf("a transfer does not have 1 to %d aliases", MaxAliases),
		fmt.Sprintf("an order's options are not valid: only one that may rest has a last block, and only one that may not has a slippage, of up to %d", SlippageScale),
		"the last block of an order, a dead man's switch, an approval or an earmark passes 32 bits",
		"an operation has a high byte that it does not need",
		"only a transfer with a reference can name a highest fee for it, or an earmark",
		"a transfer's hint is 0",
		"a use_approval is not the first operation",
		"an operation on an earmark has no reference, or undefined flags")
}

func (c ChainID) String() string { return hex.EncodeToString(c[:]) }

// MarshalText returns the id in hex.
func (c ChainID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, c[:]), nil }

// UnmarshalText reads an id in hex.
func (c *ChainID) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(c)) {
		return fmt.Errorf("a chain id has %d hex digits, not %d", hex.EncodedLen(len(c)), len(text))
	}
	if _, err := hex.Decode(c[:], text); err != nil {
		return fmt.Errorf("chain id: %w", err)
	}
	return nil
}
