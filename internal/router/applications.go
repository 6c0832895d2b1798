package router

import (
	"strings"
	"sync"
	"sync/atomic"
	"unicode"
)

// maxApplicationCount bounds an applicationSet. Beyond it, every application counts as a member.
const maxApplicationCount = 1000

// application identifies the clients that probably run the same code.
type application struct {
	role string
	// name is application_name without its digits, which are often a process ID or a host's number.
	name string
}

// applicationSet has the applications that have sent some kind of statement. The zero value is empty.
type applicationSet struct {
	applications sync.Map
	count        atomic.Int64
}

func (k *stateKeeper) getApplication() application {
	return application{k.user.Name, strings.Map(func(character rune) rune {
		if unicode.IsDigit(character) {
			return -1
		}
		return character
	}, k.settings.current.Values["application_name"])}
}

func (k *stateKeeper) isApplicationIn(set *applicationSet) bool {
	if count := set.count.Load(); count == 0 || count >= maxApplicationCount {
		return count > 0
	}
	_, isKnown := set.applications.Load(k.getApplication())
	return isKnown
}

func (k *stateKeeper) addApplicationTo(set *applicationSet) {
	if set.count.Load() < maxApplicationCount {
		if _, isKnown := set.applications.LoadOrStore(k.getApplication(), true); !isKnown {
			set.count.Add(1)
		}
	}
}
