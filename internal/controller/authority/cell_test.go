package authority

import (
	"testing"

	"github.com/stretchr/testify/require"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

func TestRoutedAddressHasTheRequiredTLSOptions(t *testing.T) {
	for dsn, expected := range map[string][2]string{
		"postgres://db/app?sslmode=verify-full&sslrootcert=%2Fca.pem": {"verify-full", "/ca.pem"},
		"host=db sslmode = 'verify-ca' sslrootcert='/my ca.pem'":      {"verify-ca", "/my ca.pem"},
		"postgres://db/app?sslmode=disable&sslmode=require":           {"require", ""},
		"host=db sslrootcert=system":                                  {"verify-full", "system"},
		"host=db sslmode=disable sslrootcert=/ca.pem":                 {},
		"host=db": {},
	} {
		address := GetRoutedAddress(&authorityv1.Cell{Dsn: dsn, Address: &cellshiftv1.CellAddress{}})
		require.Equal(t, expected, [2]string{address.GetSslMode(), address.GetSslRootCertificate()}, dsn)
	}
}
