package migrator

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
)

const inputChunkSize = 32 << 10

// Input gives every run the same standard input.
type Input struct {
	file *os.File
	mode os.FileMode
	// startOffset is the position of a regular file before the first run.
	startOffset int64

	// mutex guards content, and readMutex serializes the reads of a stream, which can block forever.
	mutex, readMutex sync.Mutex
	// content is what has been read from a stream, and readError the error that has ended it.
	content   []byte
	readError error
}

// NewInput reads nothing from file, because a caller can keep a pipe open without ever writing to it.
func NewInput(file *os.File) (*Input, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, fmt.Errorf("inspect standard input: %w", err)
	}
	input := &Input{file: file, mode: info.Mode()}
	if input.mode.IsRegular() {
		if input.startOffset, err = file.Seek(0, io.SeekCurrent); err != nil {
			return nil, fmt.Errorf("read the offset of standard input: %w", err)
		}
	}
	return input, nil
}

// RunCommand runs command with the input from its start. A terminal is passed on, so each run has its own prompts.
func (input *Input) RunCommand(command *exec.Cmd) error {
	if input.mode.IsRegular() {
		if _, err := input.file.Seek(input.startOffset, io.SeekStart); err != nil {
			return fmt.Errorf("rewind standard input: %w", err)
		}
	} else if input.mode&os.ModeCharDevice == 0 {
		return input.runWithStream(command)
	}
	command.Stdin = input.file
	return command.Run()
}

// runWithStream does not wait for the end of the stream, as exec.Cmd would for a Stdin that is no file.
func (input *Input) runWithStream(command *exec.Cmd) error {
	pipe, err := command.StdinPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	go func() {
		defer func() { _ = pipe.Close() }() // Wait can have closed it.
		for offset := 0; ; {
			chunk := input.readChunk(offset)
			if _, err := pipe.Write(chunk); err != nil || len(chunk) == 0 {
				return
			}
			offset += len(chunk)
		}
	}()
	err = command.Wait()
	if _, readError := input.getContent(0); err == nil && readError != nil && !errors.Is(readError, io.EOF) {
		return fmt.Errorf("read standard input: %w", readError)
	}
	return err
}

// readChunk returns the bytes of the stream from offset on, as soon as there are any. It returns none at the stream's end.
func (input *Input) readChunk(offset int) []byte {
	for {
		if chunk, err := input.getContent(offset); len(chunk) > 0 || err != nil {
			return chunk
		}
		input.extendContent(offset)
	}
}

func (input *Input) getContent(offset int) ([]byte, error) {
	input.mutex.Lock()
	defer input.mutex.Unlock()
	return input.content[offset:], input.readError
}

// extendContent reads the stream once, unless a pending read of an earlier run has extended it beyond length.
func (input *Input) extendContent(length int) {
	input.readMutex.Lock()
	defer input.readMutex.Unlock()
	if chunk, err := input.getContent(length); len(chunk) > 0 || err != nil {
		return
	}
	buffer := make([]byte, inputChunkSize)
	byteCount, err := input.file.Read(buffer)
	input.mutex.Lock()
	defer input.mutex.Unlock()
	input.content, input.readError = append(input.content, buffer[:byteCount]...), err
}
