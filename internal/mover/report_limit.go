package mover

import (
	"context"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/api/cellshift/v1/cellshiftv1connect"
)

// An error can quote a value of any size and encoding, but etcd refuses a request above 1.5 MiB, and protobuf a string that is not UTF-8.
const (
	// maxReportTextBytes bounds the sum of a request's long strings, and maxAttemptTextBytes that of a request of which a move's record keeps many.
	maxReportTextBytes  = 128 << 10
	maxAttemptTextBytes = 16 << 10
	// A string of up to shortTextBytes, such as a name, is never truncated.
	shortTextBytes = 1 << 10
	omissionMarker = " [...] "
)

// limitedClient truncates the text of each request that the controllers store.
type limitedClient struct {
	cellshiftv1connect.WorkServiceClient
}

func (client limitedClient) Heartbeat(ctx context.Context, request *cellshiftv1.HeartbeatRequest) (*cellshiftv1.HeartbeatResponse, error) {
	return client.WorkServiceClient.Heartbeat(ctx, limitText(request, maxReportTextBytes))
}

func (client limitedClient) FinishJob(ctx context.Context, request *cellshiftv1.FinishJobRequest) (*cellshiftv1.FinishJobResponse, error) {
	return client.WorkServiceClient.FinishJob(ctx, limitText(request, maxReportTextBytes))
}

func (client limitedClient) FinishCopyAudit(ctx context.Context, request *cellshiftv1.FinishCopyAuditRequest) (*cellshiftv1.FinishCopyAuditResponse, error) {
	return client.WorkServiceClient.FinishCopyAudit(ctx, limitText(request, maxReportTextBytes))
}

func (client limitedClient) PrepareCutover(ctx context.Context, request *cellshiftv1.PrepareCutoverRequest) (*cellshiftv1.PrepareCutoverResponse, error) {
	return client.WorkServiceClient.PrepareCutover(ctx, limitText(request, maxReportTextBytes))
}

func (client limitedClient) CompleteCutover(ctx context.Context, request *cellshiftv1.CompleteCutoverRequest) (*cellshiftv1.CompleteCutoverResponse, error) {
	return client.WorkServiceClient.CompleteCutover(ctx, limitText(request, maxAttemptTextBytes))
}

// limitText returns message, or a copy in which all strings are UTF-8, and the long ones have equal shares of maxTotalBytes.
func limitText[Message proto.Message](message Message, maxTotalBytes int) Message {
	longCount, totalBytes, isValid := 0, 0, true
	replaceStrings(message, func(text string) string {
		if isValid = isValid && utf8.ValidString(text); len(text) > shortTextBytes {
			longCount, totalBytes = longCount+1, totalBytes+len(text)
		}
		return text
	})
	if isValid && totalBytes <= maxTotalBytes {
		return message
	}
	limited, maxBytes := proto.CloneOf(message), max(shortTextBytes, maxTotalBytes/max(1, longCount))
	replaceStrings(limited, func(text string) string {
		if len(text) > maxBytes { // An error ends with its remedy.
			text = text[:maxBytes/2] + omissionMarker + text[len(text)-maxBytes/2:]
		}
		return strings.ToValidUTF8(text, string(utf8.RuneError))
	})
	return limited
}

// replaceStrings writes only the fields and list elements of message that replace changes.
func replaceStrings(message proto.Message, replace func(string) string) {
	_ = protorange.Range(message.ProtoReflect(), func(path protopath.Values) error { // It returns only this function's error.
		last := path.Index(-1)
		text, isString := last.Value.Interface().(string)
		if !isString {
			return nil
		}
		switch replaced, parent := replace(text), path.Index(-2).Value; {
		case replaced == text:
		case last.Step.Kind() == protopath.FieldAccessStep:
			parent.Message().Set(last.Step.FieldDescriptor(), protoreflect.ValueOfString(replaced))
		case last.Step.Kind() == protopath.ListIndexStep:
			parent.List().Set(last.Step.ListIndex(), protoreflect.ValueOfString(replaced))
		}
		return nil
	})
}
