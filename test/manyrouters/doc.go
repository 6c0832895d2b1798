// Package manyrouters moves a small tenant behind 200 routers with default settings. `go run ./bench/move standin` is its full size.
package manyrouters
