package cellcode

// Notice is what the coordinator reports to the routers about a cell. It changes when they should call ReadState, and is not 0.
type Notice int64

// NewNotice returns the notice for the stored analysis, and for the DefaultsHash of AllRoles.
func NewNotice(stored *Analysis, defaultsHash int32) Notice {
	analysisHash := uint32(hashRows([][]string{{stored.CatalogState}})^stored.GetHash()) | 1
	return Notice(int64(defaultsHash)<<32 | int64(analysisHash))
}

// HasEqualDefaults reports whether the session defaults were equal at both notices.
func (n Notice) HasEqualDefaults(other Notice) bool { return n>>32 == other>>32 }
