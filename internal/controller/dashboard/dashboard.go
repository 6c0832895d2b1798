// Package dashboard serves the web dashboard from files embedded in the binary.
//
// The files hold no data and need no token. The page calls the operator API of the
// controller that served it, with the token that the user enters.
package dashboard

import (
	"embed"
	"io/fs"
	"net/http"
)

// contentSecurityPolicy allows only the embedded scripts and styles, and makes the browser
// refuse every assignment of a string as HTML, so that a tenant key can only become text.
const contentSecurityPolicy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

//go:embed static
var embeddedFiles embed.FS

// NewHandler returns the handler to mount at "/", on the same origin as the operator API.
func NewHandler() http.Handler {
	files, err := fs.Sub(embeddedFiles, "static")
	if err != nil {
		panic(err) // fs.Sub fails only for an invalid path.
	}
	fileServer := http.FileServerFS(files)
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		header := response.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-cache")
		fileServer.ServeHTTP(response, request)
	})
}
