package docs_test

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tidewell/quayside/api"
)

func TestEveryCallStatesItsBounds(t *testing.T) {
	page, err := os.ReadFile("operators/client-limits.md")
	require.NoError(t, err)
	var stated, served []string
	for _, row := range regexp.MustCompile("(?m)^\\| `(\\w+Service)` \\|([^|]+)\\| [^|]+ \\| [^|]+ \\|$").FindAllStringSubmatch(string(page), -1) {
		for _, call := range regexp.MustCompile(`\w+`).FindAllString(row[2], -1) {
			stated = append(stated, row[1]+"/"+call)
		}
	}
	for file := range protoregistry.GlobalFiles.RangeFiles {
		for i := 0; i < file.Services().Len() && file.Package() == api.File_quayside_v1_verifier_proto.Package(); i++ {
			service := file.Services().Get(i)
			for j := range service.Methods().Len() {
				served = append(served, string(service.Name())+"/"+string(service.Methods().Get(j).Name()))
			}
		}
	}
	require.NotEmpty(t, served)
	require.ElementsMatch(t, served, stated, "bound each call's memory and processor time, and say how in docs/operators/client-limits.md")
}
