package cli_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/local/freeport"
	"github.com/cellshift/cellshift/internal/local/process"
	"github.com/cellshift/cellshift/test/testcluster"
)

// autoSelectPreferences replaces Chromium's dialog for the choice of a client certificate.
const autoSelectPreferences = `{"profile": {"content_settings": {"exceptions": {"auto_select_certificate": {"%s,*": {"setting": {"filters": [{}]}}}}}}}`

func TestDashboardRequiresAClientCertificate(t *testing.T) {
	t.Parallel()
	executable := findBrowser(t)
	if _, err := exec.LookPath("pk12util"); err != nil && os.Getenv("CI") == "" {
		t.Skip("pk12util, of Debian's libnss3-tools, is not on PATH")
	}
	directory := t.TempDir()
	runProgram := func(commandLine string) {
		arguments := strings.Fields(commandLine)
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s: %s", commandLine, output)
	}
	const createCertificate = "openssl req -x509 -nodes -days 1 -newkey ec -pkeyopt ec_paramgen_curve:P-256"
	runProgram(createCertificate + " -subj /CN=ca -keyout ca.key -out ca.pem")
	for _, name := range []string{"controller", "operator"} {
		runProgram(fmt.Sprintf("%s -CA ca.pem -CAkey ca.key -subj /CN=%s -keyout %[2]s.key -out %[2]s.pem -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1",
			createCertificate, name))
	}
	runProgram("openssl pkcs12 -export -in operator.pem -inkey operator.key -passout pass:password -out operator.p12")

	ports, err := freeport.Reserve(2)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	address := freeport.FormatAddress(ports.First)
	files := apiclient.TLSFiles{
		CA: filepath.Join(directory, "ca.pem"), Certificate: filepath.Join(directory, "controller.pem"), Key: filepath.Join(directory, "controller.key"),
	}
	command := exec.Command(testcluster.GetBinary(t), "controller", "--data-dir", filepath.Join(directory, "data"),
		"--listen", address, "--peer-listen", freeport.FormatAddress(ports.First+1))
	command.Env = []string{"CELLSHIFT_TOKEN=token", "CELLSHIFT_TLS_CA=" + files.CA, "CELLSHIFT_TLS_CERT=" + files.Certificate, "CELLSHIFT_TLS_KEY=" + files.Key}
	controller := process.NewHandle(filepath.Join(directory, "controller"))
	require.NoError(t, controller.Start(command, false))
	t.Cleanup(func() { assert.NoError(t, controller.Kill(context.Background())) })
	client, err := apiclient.New(apiclient.Config{Endpoints: []string{address}, Token: "token", TLS: files})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	require.NoError(t, process.WaitUntil(ctx, func() error {
		_, err := client.Operator.GetAccess(ctx, nil)
		return err
	}))

	// Chromium can still write to its home directory after it has been told to exit, which would fail t.TempDir's cleanup.
	home, err := os.MkdirTemp("", "cellshift-browser-")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(home) })
	url, database := "https://"+address, filepath.Join(home, ".pki", "nssdb")
	signIn := func(profile string) *browser {
		profile = filepath.Join(home, profile)
		require.NoError(t, os.MkdirAll(filepath.Join(profile, "Default"), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(profile, "Default", "Preferences"), fmt.Appendf(nil, autoSelectPreferences, url), 0o600))
		tab := openBrowser(t, executable, url, chromedp.Env("HOME="+home), chromedp.UserDataDir(profile))
		tab.submitToken("token")
		return tab
	}
	require.NoError(t, os.MkdirAll(database, 0o700))
	runProgram("certutil -N --empty-password -d sql:" + database)
	runProgram("certutil -A -n ca -t C,, -i ca.pem -d sql:" + database)
	signIn("without-certificate").waitForText("#sign-in-error", "a client certificate is required")
	runProgram("pk12util -i operator.p12 -W password -d sql:" + database)
	tab := signIn("with-certificate")
	tab.waitForText("#connection", "Live")
	tab.waitForText("#cells", "No cell is registered")
}
