package cli

import (
	"fmt"
	"reflect"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
)

// decimalNumbers makes every whole number in a flag, an argument or the environment decimal.
// Left alone, the parser reads Go's literals, in which account 00042 is account 34.
func decimalNumbers() (options []kong.Option) {
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		options = append(options, kong.KindMapper(kind, kong.MapperFunc(decodeDecimal)))
	}
	return options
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
