package member

import (
	"context"
	"log/slog"

	"go.uber.org/zap/zapcore"
)

// slogCore is a zapcore.Core that writes to the default slog logger.
type slogCore struct {
	zapcore.LevelEnabler
	onMessage func(message string)
}

func (c *slogCore) With([]zapcore.Field) zapcore.Core { return c }

func (c *slogCore) Sync() error { return nil }

func (c *slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if !c.Enabled(entry.Level) {
		return checked
	}
	return checked.AddCore(entry, c)
}

func (c *slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	level := slog.LevelDebug
	if entry.Level >= zapcore.ErrorLevel {
		level = slog.LevelError
	}
	var cause any
	for _, field := range fields {
		// Other fields can hold a request, and so a DSN.
		if field.Type == zapcore.ErrorType {
			cause = field.Interface
		}
	}
	slog.Log(context.Background(), level, "etcd", "message", entry.Message, "error", cause)
	c.onMessage(entry.Message)
	return nil
}
