package cli_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/test/testcluster"
)

const browserPollInterval = 50 * time.Millisecond

// browser is one tab of a headless Chromium. Its methods fail the test on an error.
type browser struct {
	t   *testing.T
	ctx context.Context
}

// findBrowser returns CELLSHIFT_TEST_BROWSER or a Chromium on PATH, and skips the test without one.
func findBrowser(t *testing.T) string {
	for _, name := range []string{os.Getenv("CELLSHIFT_TEST_BROWSER"), "chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Skip("no Chromium on PATH, and CELLSHIFT_TEST_BROWSER is not set")
	return ""
}

func openBrowser(t *testing.T, executable, url string, options ...chromedp.ExecAllocatorOption) *browser {
	options = slices.Concat(chromedp.DefaultExecAllocatorOptions[:], options, []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(executable), chromedp.DisableGPU, chromedp.WSURLReadTimeout(testcluster.Timeout),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
	})
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	ctx, cancelTimeout := context.WithTimeout(context.Background(), 2*testcluster.Timeout)
	t.Cleanup(cancelTimeout)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancelAllocator)
	ctx, cancelTab := chromedp.NewContext(ctx)
	t.Cleanup(cancelTab)
	tab := &browser{t: t, ctx: ctx}
	tab.runSteps(chromedp.EmulateViewport(1440, 900), chromedp.Navigate(url))
	return tab
}

func (b *browser) runSteps(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, steps...))
}

func (b *browser) clickElement(selector chromedp.CSS) {
	b.t.Helper()
	b.runSteps(chromedp.Click(selector))
}

func (b *browser) submitToken(token string) {
	b.t.Helper()
	b.runSteps(chromedp.SendKeys(chromedp.CSS("#token"), token), chromedp.Click(chromedp.CSS("#sign-in button")))
}

// readText returns the rendered text of every visible element that matches selector.
func (b *browser) readText(selector string) string {
	b.t.Helper()
	const script = `function (selector) {
		return [...document.querySelectorAll(selector)].filter((node) => node.checkVisibility()).map((node) => node.innerText ?? node.ariaLabel).join("\n");
	}`
	return evaluateScript[string](b, "("+script+")("+strconv.Quote(selector)+")")
}

func evaluateScript[Result any](b *browser, expression string) Result {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[Result](expression))
	require.NoError(b.t, err)
	return result
}

// planMove opens the planner for a tenant of the selected cell, and returns when the plan is shown.
func (b *browser) planMove(tenant string) {
	b.t.Helper()
	b.clickElement(chromedp.CSS("[data-tenant=" + strconv.Quote(tenant) + "]"))
	b.runSteps(chromedp.SetValue(chromedp.CSS(`[name="cutover"]`), "CUTOVER_MODE_MANUAL"))
	b.clickElement("#planner-plan")
	b.waitForText("#plan", "→")
}

func (b *browser) waitForText(selector, expected string) {
	b.t.Helper()
	deadline, _ := b.ctx.Deadline()
	for !strings.Contains(b.readText(selector), expected) {
		if time.Until(deadline) < 5*time.Second {
			require.Failf(b.t, "timeout", "%s does not contain %q. The page shows:\n%s", selector, expected, b.readText("body"))
		}
		time.Sleep(browserPollInterval)
	}
}

// saveScreenshot writes name.png to the directory in CELLSHIFT_TEST_SCREENSHOTS, if that is set.
func (b *browser) saveScreenshot(name string) {
	b.t.Helper()
	directory := os.Getenv("CELLSHIFT_TEST_SCREENSHOTS")
	if directory == "" {
		return
	}
	const pngQuality = 100
	image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(pngQuality))
	require.NoError(b.t, err)
	require.NoError(b.t, os.WriteFile(filepath.Join(directory, name+".png"), image, 0o644))
}

// countOutsideViewport returns how many elements that match selector are not wholly in view. It fails if none matches.
func (b *browser) countOutsideViewport(selector string) int {
	b.t.Helper()
	require.NotEmpty(b.t, b.readText(selector))
	const script = `function (selector) {
		return [...document.querySelectorAll(selector)].map((node) => node.getBoundingClientRect())
			.filter((box) => box.left < 0 || box.top < 0 || box.right > innerWidth || box.bottom > innerHeight).length;
	}`
	return evaluateScript[int](b, "("+script+")("+strconv.Quote(selector)+")")
}
