package main

import (
	"bufio"
	"context"
	_ "embed"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
)

const shopFile = `root: {table: public.orgs, key: id}
default_columns: [org_id]
tables:
  public.line_items: {parent: {column: order_id, table: public.orders}}
`

var (
	//go:embed sql/shop.sql
	shopSQL string
	//go:embed shop.rb
	shopScript string
)

// compareORM measures the primary's CPU time per request of an ActiveRecord application, each of which names its tenant.
func (b *benchmark) compareORM(ctx context.Context) error {
	data := dataset{shopFile, func(firstTenant int) string { return fmt.Sprintf(shopSQL, firstTenant, tenantsPerCell) }}
	return b.measureStates(ctx, data, func(current state) error {
		return b.compareClients(ctx, current, "activerecord", true, func(s *subject, index int) (client, error) {
			return startORMClient(ctx, string(s.getClientDSN(current)), index)
		})
	})
}

// ormClient is a process that runs shopScript.
type ormClient struct {
	command *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Reader
}

func startORMClient(ctx context.Context, dsn string, seed int) (client, error) {
	command := exec.CommandContext(ctx, "ruby", "-e", shopScript, strconv.Itoa(seed))
	command.Env, command.Stderr = append(os.Environ(), "DATABASE_URL="+dsn), os.Stderr
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	return &ormClient{command: command, input: input, output: bufio.NewReader(output)}, command.Start()
}

func (c *ormClient) runRequests(_ context.Context, requests []request) error {
	var lines strings.Builder
	for _, current := range requests {
		fmt.Fprintln(&lines, current.tenant, current.isWrite, current.namesTenant)
	}
	_, err := fmt.Fprintln(c.input, lines.String())
	if err == nil {
		_, err = c.output.ReadByte()
	}
	if err != nil {
		return fmt.Errorf("run shop.rb: %w", err)
	}
	return nil
}

func (c *ormClient) closeConnection() {
	// runRequests has reported any failure.
	_ = c.input.Close()
	_ = c.command.Wait()
}
