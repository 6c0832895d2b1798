package tenancy

import (
	"fmt"

	"go.yaml.in/yaml/v3"
)

const (
	// MaxFileBytes is the size limit of a new tenancy file. The authority stores the file in one etcd request.
	MaxFileBytes = 1 << 20
	// maxNodeCount bounds the YAML values of a file after its aliases are expanded. No file within MaxFileBytes exceeds it without aliases.
	maxNodeCount = MaxFileBytes
)

// CheckFileSize refuses a file of more than MaxFileBytes.
func CheckFileSize(file []byte) error {
	if len(file) > MaxFileBytes {
		return fmt.Errorf("the tenancy file is larger than the limit of %d bytes (1 MiB): use default_columns instead of one rule for each table", MaxFileBytes)
	}
	return nil
}

// ParseNewFile is Parse for a file that is not stored yet. It first checks the limits that bound the time and memory of Parse.
func ParseNewFile(file []byte) (*Config, error) {
	if err := CheckFileSize(file); err != nil {
		return nil, err
	}
	document, err := DecodeFile(file)
	if err != nil {
		return nil, err
	}
	for nodes, index := []*yaml.Node{document}, 0; index < len(nodes); index++ {
		nodes = append(nodes, resolveAlias(nodes[index]).Content...)
		if len(nodes) > maxNodeCount {
			return nil, &RuleError{Line: nodes[index].Line, Cause: fmt.Sprintf("the file's aliases expand to more than %d values, or contain themselves", maxNodeCount)}
		}
	}
	config, err := Parse(file)
	if err != nil {
		return nil, err
	}
	return config, config.refuseSynchronized()
}
