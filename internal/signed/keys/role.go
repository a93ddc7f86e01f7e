// Package keys is the only code that touches signatures.
//
// Every key has a role in its type and in its text form, so a switch's key cannot be passed for a
// controller's. Every signature is Ed25519 over a purpose tag, the cluster and the SHA-256 hash of
// the message, so it means one thing in one cluster. One acceptance rule, ZIP-215, serves single and
// batch verification, so no signature can split the voters.
//
// Package comb does the arithmetic on processors with AVX2 or AVX-512. The library, curve25519-voi, does it on
// the others, has the last word on every signature that comb refuses, and alone checks proofs of lies.
package keys

// Role is the kind of party that holds a key.
type Role interface {
	Switch | Controller | Operator | OnCall | Reader | Application
	prefix() string
}

// The roles.
type (
	// Switch keys sign what a switch observes.
	Switch struct{}
	// Controller keys sign proposals, votes and answers.
	Controller struct{}
	// Operator keys sign the plan, k of m together.
	Operator struct{}
	// OnCall keys sign drains.
	OnCall struct{}
	// Reader keys sign TLS handshakes, tokens for mirrors, and archives' claims.
	Reader struct{}
	// Application keys sign writes of services.
	Application struct{}
)

func (Switch) prefix() string      { return "switch" }
func (Controller) prefix() string  { return "controller" }
func (Operator) prefix() string    { return "operator" }
func (OnCall) prefix() string      { return "oncall" }
func (Reader) prefix() string      { return "reader" }
func (Application) prefix() string { return "application" }

func prefixOf[R Role]() string {
	var r R
	return r.prefix()
}

// Purpose is the tag under which holders of role R sign one kind of message.
type Purpose[R Role] string

// The purposes. No two are equal, and none holds a zero byte.
const (
	Report        Purpose[Switch]      = "cairn/1 report"
	LinkStatement Purpose[Switch]      = "cairn/1 link statement"
	LinkFrame     Purpose[Switch]      = "cairn/1 link frame"
	Poll          Purpose[Switch]      = "cairn/1 poll"
	Contest       Purpose[Switch]      = "cairn/1 contest"
	Hello         Purpose[Switch]      = "cairn/1 hello"
	ProbeArrived  Purpose[Switch]      = "cairn/1 probe arrived"
	ProbeResult   Purpose[Switch]      = "cairn/1 result of a probe"
	Welcome       Purpose[Controller]  = "cairn/1 welcome"
	Proposal      Purpose[Controller]  = "cairn/1 proposal"
	Prepare       Purpose[Controller]  = "cairn/1 prepare"
	Commit        Purpose[Controller]  = "cairn/1 commit"
	Complaint     Purpose[Controller]  = "cairn/1 complaint"
	Handover      Purpose[Controller]  = "cairn/1 handover"
	Forward       Purpose[Controller]  = "cairn/1 batch"
	Seal          Purpose[Controller]  = "cairn/1 place in a lane"
	Rejoin        Purpose[Controller]  = "cairn/1 rejoin"
	Answer        Purpose[Controller]  = "cairn/1 answer"
	Decision      Purpose[Controller]  = "cairn/1 decision of entries"
	Genesis       Purpose[Operator]    = "cairn/1 founding plan"
	PlanChange    Purpose[Operator]    = "cairn/1 plan change"
	Recovery      Purpose[Operator]    = "cairn/1 recovery"
	Withdrawal    Purpose[Operator]    = "cairn/1 withdrawal"
	Pass          Purpose[Operator]    = "cairn/1 desk may apply an order"
	Submission    Purpose[Reader]      = "cairn/1 submission"
	Promise       Purpose[Controller]  = "cairn/1 sealed for an order"
	Consent       Purpose[Controller]  = "cairn/1 consents to an order"
	Renunciation  Purpose[Controller]  = "cairn/1 renounces an order"
	Drain         Purpose[OnCall]      = "cairn/1 drain"
	Claim         Purpose[Reader]      = "cairn/1 archive's claim"
	Token         Purpose[Reader]      = "cairn/1 mirror token"
	Write         Purpose[Application] = "cairn/1 write"
)
