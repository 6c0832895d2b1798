package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
)

func (o *routerOptions) loadUsers() error {
	content, err := os.ReadFile(o.usersFile)
	if err != nil {
		return fmt.Errorf("read users: %w", err)
	}
	if err := o.config.Users.Load(content); err != nil {
		return fmt.Errorf("%s: %w", o.usersFile, err)
	}
	return nil
}

func (o *routerOptions) loadCertificate() error {
	if o.certificateFile == "" {
		return nil
	}
	certificate, err := tls.LoadX509KeyPair(o.certificateFile, o.keyFile)
	if err != nil {
		return fmt.Errorf("load TLS certificate: %w", err)
	}
	o.certificate.Store(&certificate)
	return nil
}

// reloadOnSignal reads the users file and the certificate again after each signal, until ctx ends.
func (o *routerOptions) reloadOnSignal(ctx context.Context, signals <-chan os.Signal) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-signals:
		}
		if err := errors.Join(o.loadUsers(), o.loadCertificate()); err != nil {
			slog.Error("reload failed, so the file's previous content stays in use", "error", err)
		} else {
			slog.Info("reloaded the users file and the TLS certificate")
		}
	}
}
