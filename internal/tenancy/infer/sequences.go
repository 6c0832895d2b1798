package infer

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// sequenceSuggestion is a commented entry under `sequences`. A name does not prove a kind: its number may be another table's key.
type sequenceSuggestion struct {
	name tenancy.TableName
	// tenantCount is the number of sequences that have a tenant key where name has the placeholder.
	tenantCount int
}

// findSequences sets sequences.
func (inference *inference) findSequences(ctx context.Context, querier pg.Querier) error {
	names, err := tenancy.ListStandaloneSequences(ctx, querier)
	if err != nil || len(names) == 0 {
		return err
	}
	rows, _ := querier.Query(ctx, fmt.Sprintf("SELECT %s FROM %s AS root WHERE root.%s IS NOT NULL",
		inference.rootKey.GetText("root"), inference.root.GetRelation(), inference.rootKey.Quote())) // ForEachRow returns the error.
	isTenantKey := map[string]bool{}
	var key string
	if _, err := pgx.ForEachRow(rows, []any{&key}, func() error {
		isTenantKey[key] = true
		if inference.rootKey.GetBaseType() == "uuid" {
			isTenantKey[strings.ReplaceAll(key, "-", "_")], isTenantKey[strings.ReplaceAll(key, "-", "")] = true, true
		}
		return nil
	}); err != nil {
		return fmt.Errorf("list the tenant keys of table %s: %w", inference.root.Name, err)
	}
	tenantCounts := map[tenancy.TableName]int{}
	var patterns []tenancy.TableName
	for _, name := range names {
		pattern := tenancy.TableName{Schema: name.Schema, Name: replaceTenantKey(name.Name, isTenantKey)}
		if tenantCounts[pattern] == 0 {
			patterns = append(patterns, pattern)
		}
		if pattern != name {
			tenantCounts[pattern]++
		}
	}
	for _, pattern := range patterns {
		inference.sequences = append(inference.sequences, sequenceSuggestion{pattern, tenantCounts[pattern]})
	}
	return nil
}

// replaceTenantKey replaces the first run of whole words in name that is a tenant key with the placeholder.
func replaceTenantKey(name string, isTenantKey map[string]bool) string {
	words := strings.Split(name, "_")
	for start := range words {
		for end := len(words); end > start; end-- {
			if isTenantKey[strings.Join(words[start:end], "_")] {
				return strings.Join(append(append(words[:start:start], tenancy.TenantPlaceholder), words[end:]...), "_")
			}
		}
	}
	return name
}

func (inference *inference) writeSequences(file *strings.Builder, draft *Draft) {
	if len(inference.sequences) > 0 {
		file.WriteString("sequences: # key (unique across cells), tenant (moves with its tenant) or local\n")
	}
	for _, sequence := range inference.sequences {
		kind, reason := tenancy.SequenceKey, "no column's default uses it"
		if sequence.tenantCount > 0 {
			kind, reason = tenancy.SequenceTenant, fmt.Sprintf("%d such sequences have a tenant key in their name", sequence.tenantCount)
		}
		draft.Sequences = append(draft.Sequences, sequence.name.String())
		fmt.Fprintf(file, "  # %s: %s %s\n", tenancy.FormatSequencePattern(sequence.name), kind, formatComment("UNCLASSIFIED", reason))
	}
}
