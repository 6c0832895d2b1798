package replicate

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/checkpoint"
	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/mover/cells"
)

// signer computes the signatures of a job's tables. They cover every event that can change a table's rows,
// or the meaning of its rule, without a logged key reaching the target.
type signer struct {
	source, target *cells.Endpoint
	// checkpointID identifies a ledger, which ends with its slot incarnation.
	checkpointID  checkpoint.ID
	specification *cellshiftv1.Replication
	suffix        chunk.Signature
	// isOldCopy is true if the target has rows from a time when it owned the tenant.
	isOldCopy bool
}

// getTargetVersion omits the timeline. A promoted target has a prefix of the WAL that holds its rows, its chunk records and its
// ledger, and checkpoint.Open replaces a ledger that lacks a released round (spec/failover.pml). An old copy keeps the timeline,
// because its audit counts the differences after a failover as explained, and relies on a new verification to repair them.
func (signer signer) getTargetVersion() string {
	if signer.isOldCopy {
		return string(signer.target.Identity)
	}
	return signer.target.Identity.GetSystemIdentifier()
}

// signTables returns, by name, the signature under which each of tables is verified, and one that covers only what other tables depend on.
func (signer signer) signTables(tables []*transfer.Table) (verified, keys map[string]chunk.Signature) {
	verified, keys = map[string]chunk.Signature{}, map[string]chunk.Signature{}
	source, target, specification := signer.source, signer.target, signer.specification
	// Only a reverse job's export has run since the cutover, so only it can use what was handed over.
	prefix := fmt.Sprintln(source.Identity, signer.getTargetVersion(), signer.checkpointID, specification.GetVerificationRequest(), specification.GetIsReverse() || specification.GetIsRevert())
	getKeyVersion := func(table *transfer.Table) string {
		return fmt.Sprintln(source.Catalog.KeyFingerprints[table.Source.OID], target.Catalog.KeyFingerprints[table.Target.OID], table.GetMappingFingerprint())
	}
	for _, table := range tables {
		keys[table.GetName()] = hashDependencies(table, prefix, getKeyVersion) + signer.suffix
		columns := sha256.Sum256(fmt.Appendln(nil, source.Catalog.Fingerprints[table.Source.OID], target.Catalog.Fingerprints[table.Target.OID]))
		verified[table.GetName()] = chunk.JoinSignatures(keys[table.GetName()], chunk.Signature(fmt.Sprintf("%.16x", columns)))
	}
	return verified, keys
}

// hashDependencies combines prefix with the versions of table and of its ancestors.
func hashDependencies(table *transfer.Table, prefix string, getVersion func(*transfer.Table) string) chunk.Signature {
	hash := sha256.New()
	fmt.Fprint(hash, prefix)
	for _, dependency := range append([]*transfer.Table{table}, table.Ancestors...) {
		fmt.Fprint(hash, getVersion(dependency))
		if dependency.Source.Unlogged || dependency.Target.Unlogged {
			fmt.Fprintln(hash, rand.Text()) // A crash empties the table, and ends the run.
		}
	}
	return chunk.Signature(fmt.Sprintf("%x", hash.Sum(nil)[:16]))
}
