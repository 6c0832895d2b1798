// Package apijson converts API messages to the JSON that operators script against.
//
// It differs from protojson where scripts need it to: 64-bit integers are numbers, enum
// values are lower-case without their prefix ("copying"), and every field is present.
package apijson

import (
	"fmt"
	"math"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// Object is a JSON object for encoding/json, keyed by protobuf field name.
type Object map[string]any

// Enum is a generated protobuf enum type whose zero value is named PREFIX_UNSPECIFIED.
type Enum interface {
	~int32
	protoreflect.Enum
}

// ConvertMessage converts every field of message. An absent message field has the zero
// values of its type, an absent timestamp is null, and a duration is a string such as "1h0m0s".
func ConvertMessage(message proto.Message) Object {
	reflected := message.ProtoReflect()
	fields := reflected.Descriptor().Fields()
	object := make(Object, fields.Len())
	for index := range fields.Len() {
		field := fields.Get(index)
		if !field.IsList() {
			object[string(field.Name())] = convertValue(field, reflected.Get(field))
			continue
		}
		list := reflected.Get(field).List()
		elements := make([]any, list.Len())
		for elementIndex := range elements {
			elements[elementIndex] = convertValue(field, list.Get(elementIndex))
		}
		object[string(field.Name())] = elements
	}
	return object
}

func convertValue(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch content := value.Interface().(type) {
	case protoreflect.EnumNumber:
		return formatEnumNumber(field.Enum(), content)
	case []byte:
		return string(content)
	case float64:
		if math.IsNaN(content) || math.IsInf(content, 0) {
			return 0 // JSON has no such numbers, and zero means "unknown" throughout the API.
		}
		return content
	case protoreflect.Message:
		return convertNestedMessage(content)
	default:
		return content
	}
}

func convertNestedMessage(message protoreflect.Message) any {
	switch content := message.Interface().(type) {
	case *timestamppb.Timestamp:
		if !message.IsValid() {
			return nil
		}
		return content.AsTime().Format(time.RFC3339Nano)
	case *durationpb.Duration:
		return content.AsDuration().String()
	default:
		return ConvertMessage(content)
	}
}

// FormatEnum returns the operator's name for value: "copying" for PHASE_COPYING, and "" for the zero value.
func FormatEnum[E Enum](value E) string {
	return formatEnumNumber(value.Descriptor(), value.Number())
}

func formatEnumNumber(enum protoreflect.EnumDescriptor, number protoreflect.EnumNumber) string {
	if number == 0 {
		return ""
	}
	value := enum.Values().ByNumber(number)
	if value == nil {
		return fmt.Sprintf("unknown_%d", number) // Sent by a newer controller.
	}
	prefix := strings.TrimSuffix(string(enum.Values().ByNumber(0).Name()), "UNSPECIFIED")
	return strings.ToLower(strings.TrimPrefix(string(value.Name()), prefix))
}

// ListEnumNames returns the names of the non-zero values of E, in the order of declaration.
func ListEnumNames[E Enum]() []string {
	values := E(0).Descriptor().Values()
	var names []string
	for index := 1; index < values.Len(); index++ {
		names = append(names, FormatEnum(E(values.Get(index).Number())))
	}
	return names
}

// ParseEnum is the inverse of FormatEnum for non-zero values. It ignores letter case.
func ParseEnum[E Enum](name string) (E, error) {
	names := ListEnumNames[E]()
	for index, candidate := range names {
		if strings.EqualFold(candidate, name) {
			return E(E(0).Descriptor().Values().Get(index + 1).Number()), nil
		}
	}
	return 0, fmt.Errorf("expected one of %s", strings.Join(names, ", "))
}
