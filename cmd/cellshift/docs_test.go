package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const repositoryRoot = "../.."

var (
	linkPattern        = regexp.MustCompile(`\]\(([^)\s:]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_\- ]`)
)

// readPages returns the text of the pages that match patterns, by path.
func readPages(t *testing.T, patterns ...string) map[string]string {
	textByPath := map[string]string{}
	for _, pattern := range patterns {
		paths, err := filepath.Glob(filepath.Join(repositoryRoot, pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths, pattern)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			textByPath[path] = string(content)
		}
	}
	return textByPath
}

func listAnchors(text string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(text, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestDocsHaveNoBrokenLink(t *testing.T) {
	t.Parallel()
	textByPath := readPages(t, "*.md", "docs/*.md", "docs/internals/*.md", "bench/*.md", "journal/*.md")
	for path, text := range textByPath {
		for _, match := range linkPattern.FindAllStringSubmatch(text, -1) {
			relativePath, anchor, _ := strings.Cut(match[1], "#")
			targetPath := path
			if relativePath != "" {
				targetPath = filepath.Join(filepath.Dir(path), relativePath)
			}
			_, err := os.Stat(targetPath)
			assert.NoError(t, err, "a link in %s", path)
			if targetText, isPage := textByPath[targetPath]; isPage && anchor != "" {
				assert.Contains(t, listAnchors(targetText), anchor, "the link to %s in %s", match[1], path)
			}
		}
	}
}

// The test is serial, because newRootCommand sets a variable of cobra.
func TestDocsNameEveryFlag(t *testing.T) {
	var manual strings.Builder
	for _, text := range readPages(t, "docs/*.md") {
		manual.WriteString(text)
	}
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			isNamed := regexp.MustCompile(`--` + flag.Name + `[^a-z-]`).MatchString(manual.String())
			assert.True(t, isNamed || flag.Hidden, "no page names `%s --%s`", command.CommandPath(), flag.Name)
		})
		for _, child := range command.Commands() {
			checkCommand(child)
		}
	}
	checkCommand(newRootCommand())
}
