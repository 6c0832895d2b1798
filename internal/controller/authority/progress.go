package authority

import (
	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// GetMoverKey returns the key of a mover's record.
func GetMoverKey(id *authorityv1.MoverId) string {
	return id.GetName() + "/" + id.GetIncarnation()
}

// GetReportedProgress returns the latest heartbeat's figures for the job's current lease, or nil.
func (s *Store) GetReportedProgress(job *authorityv1.Job) *cellshiftv1.Progress {
	for _, progress := range s.Movers.Get(GetMoverKey(job.GetMover())).GetProgress() {
		if progress.GetJobId() == job.GetId() && progress.GetGeneration() == job.GetGeneration() {
			return progress
		}
	}
	return nil
}
