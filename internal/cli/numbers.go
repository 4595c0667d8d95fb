package cli

import (
	"fmt"
	"reflect"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/tidewell/quayside/client"
)

// decimalNumbers makes every whole number in a flag, an argument or the environment decimal.
// Left alone, the parser reads Go's literals, in which account 00042 is account 34.
func decimalNumbers() (options []kong.Option) {
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		options = append(options, kong.KindMapper(kind, kong.MapperFunc(decodeDecimal)))
	}
	return append(options, kong.NamedMapper("account", kong.MapperFunc(decodeAccount)))
}

// decodeAccount reads an account's number into a uint64, or a pointer to one.
func decodeAccount(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("account")
	if err != nil {
		return err
	}
	account, err := client.ParseAccount(strings.ReplaceAll(token.String(), "_", ""))
	if target.CanUint() {
		target.SetUint(account)
	} else {
		target.Set(reflect.ValueOf(&account))
	}
	return err
}

func decodeDecimal(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("number")
	if err != nil {
		return err
	}
	text, bits := token.String(), target.Type().Bits()
	digits := strings.ReplaceAll(text, "_", "") // as in 3_000_000
	if target.CanInt() {
		var n int64
		n, err = strconv.ParseInt(digits, 10, bits)
		target.SetInt(n)
	} else {
		var n uint64
		n, err = strconv.ParseUint(digits, 10, bits)
		target.SetUint(n)
	}
	if err != nil {
		return fmt.Errorf("%q is not a whole decimal number that fits in %d bits", text, bits)
	}
	return nil
}
