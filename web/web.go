// Package web serves the explorer, a page that shows what one verifier knows.
//
// The page is written in TypeScript under src/. `npm run build` bundles it into
// static/, which is committed and embedded, so neither building nor running the
// binary needs Node. The page reads only the public API of the node that served it.
package web

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed static
var files embed.FS

// policy keeps the page to its own node, and lets no text that it shows run as a script.
const policy = "default-src 'self'; object-src 'none'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Explorer serves the page and its files. The page's own routes are fragments, such as /#/batch/12.
func Explorer() http.Handler {
	static, _ := fs.Sub(files, "static") // it fails only on a malformed name
	server := http.FileServerFS(static)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-cache") // an upgrade keeps the files' names
		server.ServeHTTP(w, r)
	})
}
