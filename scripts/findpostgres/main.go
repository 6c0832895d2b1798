// Command findpostgres prints the directory of the PostgreSQL programs that Cellshift
// would use or, given a major version, the directory of that version.
package main

import (
	"fmt"
	"os"
	"strconv"

	"github.com/cellshift/cellshift/internal/pg/pginstall"
)

func main() {
	installation, err := findInstallation(os.Args[1:])
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	fmt.Println(installation.BinDirectory)
}

func findInstallation(arguments []string) (pginstall.Installation, error) {
	if len(arguments) == 0 {
		return pginstall.FindInstallation("")
	}
	for _, installation := range pginstall.ListInstallations() {
		if strconv.Itoa(installation.MajorVersion) == arguments[0] {
			return installation, nil
		}
	}
	return pginstall.Installation{}, fmt.Errorf("PostgreSQL %s is not installed", arguments[0])
}
