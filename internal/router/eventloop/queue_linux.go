package eventloop

// Stages are the priorities of jobs. There is a send stage for each Peer.
const (
	stageRun = iota
	stageSend
	stageCount = stageSend + int(peerCount)
)

// job is a task to resume, the events of a socket to handle, or, without events, a socket whose output to send.
type job struct {
	task   *Task
	socket *Socket
	events uint32
}

// jobQueue orders jobs by stage, and then by arrival.
type jobQueue struct {
	stages [stageCount]struct {
		jobs      []job
		nextIndex int
	}
	length int
}

func (q *jobQueue) pushJob(stage int, added job) {
	q.stages[stage].jobs = append(q.stages[stage].jobs, added)
	q.length++
}

// popJob returns the zero job if the queue is empty.
func (q *jobQueue) popJob() (next job, remainingCount int) {
	for index := range q.stages {
		stage := &q.stages[index]
		if len(stage.jobs) == 0 {
			continue
		}
		next, stage.jobs[stage.nextIndex] = stage.jobs[stage.nextIndex], job{}
		if stage.nextIndex++; stage.nextIndex == len(stage.jobs) {
			stage.jobs, stage.nextIndex = stage.jobs[:0], 0
		}
		q.length--
		break
	}
	return next, q.length
}
