package controller

import (
	"context"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
)

func (s operatorService) RestartCopyAudit(ctx context.Context, request *cellshiftv1.MoveRequest) (*cellshiftv1.MoveResponse, error) {
	return s.updateNamedMove(ctx, request, authority.Tenant.RestartCopyAudit)
}

func (s operatorService) RestorePreservedRows(ctx context.Context, request *cellshiftv1.RestorePreservedRowsRequest) (*cellshiftv1.MoveResponse, error) {
	return s.updateMove(ctx, request.GetTenant(), func(tenant authority.Tenant) error { return tenant.RestorePreservedRows(request.GetConfirmed()) })
}

func (s operatorService) WaiveCopyAudits(ctx context.Context, request *cellshiftv1.MoveRequest) (*cellshiftv1.MoveResponse, error) {
	return s.updateNamedMove(ctx, request, authority.Tenant.WaiveCopyAudits)
}

func (s workService) FinishCopyAudit(ctx context.Context, request *cellshiftv1.FinishCopyAuditRequest) (*cellshiftv1.FinishCopyAuditResponse, error) {
	_, err := s.updateJob(ctx, "finish-copy-audit", request.GetLease(), func(tenant authority.Tenant) error {
		return tenant.FinishCopyAudit(request.GetLease(), request.GetResult())
	})
	return &cellshiftv1.FinishCopyAuditResponse{}, err
}

func (s workService) ReportLostLedger(ctx context.Context, request *cellshiftv1.ReportLostLedgerRequest) (*cellshiftv1.ReportLostLedgerResponse, error) {
	response := &cellshiftv1.ReportLostLedgerResponse{}
	_, err := s.updateJob(ctx, "report-lost-ledger", request.GetLease(), func(tenant authority.Tenant) (err error) {
		response.IsAuditRunning, err = tenant.ReportLostLedger(request.GetLease(), request.GetLedgerId())
		return err
	})
	return response, err
}
