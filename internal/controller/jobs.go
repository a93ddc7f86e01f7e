package controller

import "github.com/cairn-sdn/cairn/internal/replica"

// jobs holds the replica's jobs, and gives out the highest priority first. Urgent jobs and normal ones each leave a
// thread for the other kind, so that neither starves, and together they leave one for applying blocks, which go one at a time.
type jobs struct {
	// width is how many of one priority may run at once.
	width   int
	queues  [replica.Serial + 1][]func() replica.Event
	running [replica.Serial + 1]int
}

// most returns how many may run at once.
func (j *jobs) most() int { return j.width + 2 }

func (j *jobs) add(jobs []replica.Job) {
	for _, job := range jobs {
		j.queues[job.Priority] = append(j.queues[job.Priority], job.Run)
	}
}

// next returns the priority of a job that may start now, if there is one.
func (j *jobs) next() (replica.Priority, bool) {
	full := j.running[replica.Urgent]+j.running[replica.Normal] > j.width
	for priority := replica.Serial; priority >= replica.Normal; priority-- {
		if len(j.queues[priority]) > 0 && (priority == replica.Serial && j.running[priority] == 0 || priority != replica.Serial && !full && j.running[priority] < j.width) {
			return priority, true
		}
	}
	return 0, false
}

func (j *jobs) begin(priority replica.Priority) func() replica.Event {
	queue := j.queues[priority]
	job := queue[0]
	queue[0], j.queues[priority] = nil, queue[1:]
	j.running[priority]++
	return job
}

func (j *jobs) end(priority replica.Priority) { j.running[priority]-- }
