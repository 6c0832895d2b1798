# The 581 tables of GitLab 15.3. A tenant is a top-level namespace with its subgroups and projects.
# Model-labelled: a model revised the draft of "cellshift tenancy infer". GitLab has not reviewed it.
version: 1
root: {table: public.namespaces, key: id}
tables:
  public.namespaces:
    any_of:
      - parent: {column: parent_id, table: public.namespaces}
      - column: id

  # Owned by a tenant. A link between two tenants belongs to the side that created it.
  public.agent_activity_events: {parent: {column: agent_id, table: public.cluster_agents}}
  public.agent_group_authorizations: {parent: {column: agent_id, table: public.cluster_agents}}
  public.agent_project_authorizations: {parent: {column: agent_id, table: public.cluster_agents}}
  public.alert_management_alert_assignees: {parent: {column: alert_id, table: public.alert_management_alerts}}
  public.alert_management_alert_metric_images: {parent: {column: alert_id, table: public.alert_management_alerts}}
  public.alert_management_alert_user_mentions: {parent: {column: alert_management_alert_id, table: public.alert_management_alerts}}
  public.alert_management_alerts: {parent: {column: project_id, table: public.projects}}
  public.alert_management_http_integrations: {parent: {column: project_id, table: public.projects}}
  public.allowed_email_domains: {parent: {column: group_id, table: public.namespaces}}
  public.analytics_cycle_analytics_aggregations: {parent: {column: group_id, table: public.namespaces}}
  public.analytics_cycle_analytics_group_stages: {parent: {column: group_id, table: public.namespaces}}
  public.analytics_cycle_analytics_group_value_streams: {parent: {column: group_id, table: public.namespaces}}
  public.analytics_cycle_analytics_issue_stage_events: {parent: {column: project_id, table: public.projects}}
  public.analytics_cycle_analytics_merge_request_stage_events: {parent: {column: project_id, table: public.projects}}
  public.analytics_cycle_analytics_project_stages: {parent: {column: project_id, table: public.projects}}
  public.analytics_cycle_analytics_project_value_streams: {parent: {column: project_id, table: public.projects}}
  public.analytics_devops_adoption_segments: {parent: {column: namespace_id, table: public.namespaces}}
  public.analytics_devops_adoption_snapshots: {parent: {column: namespace_id, table: public.namespaces}}
  public.analytics_language_trend_repository_languages: {parent: {column: project_id, table: public.projects}}
  public.approval_merge_request_rule_sources: {parent: {column: approval_merge_request_rule_id, table: public.approval_merge_request_rules}}
  public.approval_merge_request_rules: {parent: {column: merge_request_id, table: public.merge_requests}}
  public.approval_merge_request_rules_approved_approvers: {parent: {column: approval_merge_request_rule_id, table: public.approval_merge_request_rules}}
  public.approval_merge_request_rules_groups: {parent: {column: approval_merge_request_rule_id, table: public.approval_merge_request_rules}}
  public.approval_merge_request_rules_users: {parent: {column: approval_merge_request_rule_id, table: public.approval_merge_request_rules}}
  public.approval_project_rules: {parent: {column: project_id, table: public.projects}}
  public.approval_project_rules_groups: {parent: {column: approval_project_rule_id, table: public.approval_project_rules}}
  public.approval_project_rules_protected_branches: {parent: {column: protected_branch_id, table: public.protected_branches}}
  public.approval_project_rules_users: {parent: {column: approval_project_rule_id, table: public.approval_project_rules}}
  public.approvals: {parent: {column: merge_request_id, table: public.merge_requests}}
  public.approver_groups:
    any_of:
      - parent: {column: target_id, table: public.projects}
        when: {target_type: Project}
      - parent: {column: target_id, table: public.merge_requests}
        when: {target_type: MergeRequest}
  public.approvers:
    any_of:
      - parent: {column: target_id, table: public.projects}
        when: {target_type: Project}
      - parent: {column: target_id, table: public.merge_requests}
        when: {target_type: MergeRequest}
  public.audit_events:
    any_of:
      - parent: {column: entity_id, table: public.projects}
        when: {entity_type: Project}
      - parent: {column: entity_id, table: public.namespaces}
        when: {entity_type: Group}
  public.audit_events_external_audit_event_destinations: {parent: {column: namespace_id, table: public.namespaces}}
  public.audit_events_streaming_headers: {parent: {column: external_audit_event_destination_id, table: public.audit_events_external_audit_event_destinations}}
  public.award_emoji:
    any_of:
      - parent: {column: awardable_id, table: public.issues}
        when: {awardable_type: Issue}
      - parent: {column: awardable_id, table: public.merge_requests}
        when: {awardable_type: MergeRequest}
      - parent: {column: awardable_id, table: public.notes}
        when: {awardable_type: Note}
      - parent: {column: awardable_id, table: public.epics}
        when: {awardable_type: Epic}
      - parent: {column: awardable_id, table: public.snippets}
        when: {awardable_type: Snippet}
  public.badges:
    any_of:
      - parent: {column: group_id, table: public.namespaces}
      - parent: {column: project_id, table: public.projects}
  public.board_assignees: {parent: {column: board_id, table: public.boards}}
  public.board_group_recent_visits: {parent: {column: group_id, table: public.namespaces}}
  public.board_labels: {parent: {column: board_id, table: public.boards}}
  public.board_project_recent_visits: {parent: {column: project_id, table: public.projects}}
  public.board_user_preferences: {parent: {column: board_id, table: public.boards}}
  public.boards:
    any_of:
      - parent: {column: group_id, table: public.namespaces}
      - parent: {column: project_id, table: public.projects}
  public.boards_epic_board_labels: {parent: {column: epic_board_id, table: public.boards_epic_boards}}
  public.boards_epic_board_positions: {parent: {column: epic_board_id, table: public.boards_epic_boards}}
  public.boards_epic_board_recent_visits: {parent: {column: group_id, table: public.namespaces}}
  public.boards_epic_boards: {parent: {column: group_id, table: public.namespaces}}
  public.boards_epic_list_user_preferences: {parent: {column: epic_list_id, table: public.boards_epic_lists}}
  public.boards_epic_lists: {parent: {column: epic_board_id, table: public.boards_epic_boards}}
  public.boards_epic_user_preferences: {parent: {column: board_id, table: public.boards}}
  public.bulk_import_entities:
    any_of:
      - parent: {column: namespace_id, table: public.namespaces}
      - parent: {column: project_id, table: public.projects}
  public.bulk_import_export_uploads: {parent: {column: export_id, table: public.bulk_import_exports}}
  public.bulk_import_exports:
    any_of:
      - parent: {column: group_id, table: public.namespaces}
      - parent: {column: project_id, table: public.projects}
  public.bulk_import_failures: {parent: {column: bulk_import_entity_id, table: public.bulk_import_entities}}
  public.bulk_import_trackers: {parent: {column: bulk_import_entity_id, table: public.bulk_import_entities}}
  public.chat_names: {parent: {column: integration_id, table: public.integrations}}
  public.chat_teams: {parent: {column: namespace_id, table: public.namespaces}}
  public.ci_build_needs: {parent: {column: build_id, table: public.ci_builds}}
  public.ci_build_pending_states: {parent: {column: build_id, table: public.ci_builds}}
  public.ci_build_report_results: {parent: {column: project_id, table: public.projects}}
  public.ci_build_trace_chunks: {parent: {column: build_id, table: public.ci_builds}}
  public.ci_build_trace_metadata: {parent: {column: build_id, table: public.ci_builds}}
  public.ci_builds: {parent: {column: project_id, table: public.projects}}
  public.ci_builds_metadata: {parent: {column: project_id, table: public.projects}}
  public.ci_builds_runner_session: {parent: {column: build_id, table: public.ci_builds}}
  public.ci_daily_build_group_report_results: {parent: {column: project_id, table: public.projects}}
  public.ci_freeze_periods: {parent: {column: project_id, table: public.projects}}
  public.ci_group_variables: {parent: {column: group_id, table: public.namespaces}}
  public.ci_job_artifact_states: {parent: {column: job_artifact_id, table: public.ci_job_artifacts}}
  public.ci_job_artifacts: {parent: {column: project_id, table: public.projects}}
  public.ci_job_token_project_scope_links: {parent: {column: source_project_id, table: public.projects}}
  public.ci_job_variables: {parent: {column: job_id, table: public.ci_builds}}
  public.ci_minutes_additional_packs: {parent: {column: namespace_id, table: public.namespaces}}
  public.ci_namespace_mirrors: {parent: {column: namespace_id, table: public.namespaces}}
  public.ci_namespace_monthly_usages: {parent: {column: namespace_id, table: public.namespaces}}
  public.ci_pending_builds: {parent: {column: project_id, table: public.projects}}
  public.ci_pipeline_artifacts: {parent: {column: project_id, table: public.projects}}
  public.ci_pipeline_chat_data: {parent: {column: pipeline_id, table: public.ci_pipelines}}
  public.ci_pipeline_messages: {parent: {column: pipeline_id, table: public.ci_pipelines}}
  public.ci_pipeline_schedule_variables: {parent: {column: pipeline_schedule_id, table: public.ci_pipeline_schedules}}
  public.ci_pipeline_schedules: {parent: {column: project_id, table: public.projects}}
  public.ci_pipeline_variables: {parent: {column: pipeline_id, table: public.ci_pipelines}}
  public.ci_pipelines: {parent: {column: project_id, table: public.projects}}
  public.ci_pipelines_config: {parent: {column: pipeline_id, table: public.ci_pipelines}}
  public.ci_project_mirrors: {parent: {column: project_id, table: public.projects}}
  public.ci_project_monthly_usages: {parent: {column: project_id, table: public.projects}}
  public.ci_refs: {parent: {column: project_id, table: public.projects}}
  public.ci_resource_groups: {parent: {column: project_id, table: public.projects}}
  public.ci_resources: {parent: {column: resource_group_id, table: public.ci_resource_groups}}
  public.ci_runner_namespaces: {parent: {column: namespace_id, table: public.namespaces}}
  public.ci_runner_projects: {parent: {column: project_id, table: public.projects}}
  public.ci_running_builds: {parent: {column: project_id, table: public.projects}}
  public.ci_secure_file_states: {parent: {column: ci_secure_file_id, table: public.ci_secure_files}}
  public.ci_secure_files: {parent: {column: project_id, table: public.projects}}
  public.ci_sources_pipelines: {parent: {column: project_id, table: public.projects}}
  public.ci_sources_projects: {parent: {column: pipeline_id, table: public.ci_pipelines}}
  public.ci_stages: {parent: {column: project_id, table: public.projects}}
  public.ci_subscriptions_projects: {parent: {column: downstream_project_id, table: public.projects}}
  public.ci_trigger_requests: {parent: {column: trigger_id, table: public.ci_triggers}}
  public.ci_triggers: {parent: {column: project_id, table: public.projects}}
  public.ci_unit_test_failures: {parent: {column: build_id, table: public.ci_builds}}
  public.ci_unit_tests: {parent: {column: project_id, table: public.projects}}
  public.ci_variables: {parent: {column: project_id, table: public.projects}}
  public.cluster_agent_tokens: {parent: {column: agent_id, table: public.cluster_agents}}
  public.cluster_agents: {parent: {column: project_id, table: public.projects}}
  public.cluster_enabled_grants: {parent: {column: namespace_id, table: public.namespaces}}
  public.cluster_groups: {parent: {column: group_id, table: public.namespaces}}
  public.cluster_projects: {parent: {column: project_id, table: public.projects}}
  public.clusters_kubernetes_namespaces:
    any_of:
      - parent: {column: project_id, table: public.projects}
      - parent: {column: environment_id, table: public.environments}
  public.commit_user_mentions: {parent: {column: note_id, table: public.notes}}
  public.compliance_management_frameworks: {parent: {column: namespace_id, table: public.namespaces}}
  public.container_expiration_policies: {parent: {column: project_id, table: public.projects}}
  public.container_repositories: {parent: {column: project_id, table: public.projects}}
  public.coverage_fuzzing_corpuses: {parent: {column: project_id, table: public.projects}}
  public.csv_issue_imports: {parent: {column: project_id, table: public.projects}}
  public.custom_emoji: {parent: {column: namespace_id, table: public.namespaces}}
  public.customer_relations_contacts: {parent: {column: group_id, table: public.namespaces}}
  public.customer_relations_organizations: {parent: {column: group_id, table: public.namespaces}}
  public.dast_profile_schedules: {parent: {column: project_id, table: public.projects}}
  public.dast_profiles: {parent: {column: project_id, table: public.projects}}
  public.dast_profiles_pipelines: {parent: {column: dast_profile_id, table: public.dast_profiles}}
  public.dast_scanner_profiles: {parent: {column: project_id, table: public.projects}}
  public.dast_scanner_profiles_builds: {parent: {column: dast_scanner_profile_id, table: public.dast_scanner_profiles}}
  public.dast_site_profile_secret_variables: {parent: {column: dast_site_profile_id, table: public.dast_site_profiles}}
  public.dast_site_profiles: {parent: {column: project_id, table: public.projects}}
  public.dast_site_profiles_builds: {parent: {column: dast_site_profile_id, table: public.dast_site_profiles}}
  public.dast_site_profiles_pipelines: {parent: {column: dast_site_profile_id, table: public.dast_site_profiles}}
  public.dast_site_tokens: {parent: {column: project_id, table: public.projects}}
  public.dast_site_validations: {parent: {column: dast_site_token_id, table: public.dast_site_tokens}}
  public.dast_sites: {parent: {column: project_id, table: public.projects}}
  public.dependency_proxy_blobs: {parent: {column: group_id, table: public.namespaces}}
  public.dependency_proxy_group_settings: {parent: {column: group_id, table: public.namespaces}}
  public.dependency_proxy_image_ttl_group_policies: {parent: {column: group_id, table: public.namespaces}}
  public.dependency_proxy_manifests: {parent: {column: group_id, table: public.namespaces}}
  public.deploy_keys_projects: {parent: {column: project_id, table: public.projects}}
  public.deployment_approvals: {parent: {column: deployment_id, table: public.deployments}}
  public.deployment_clusters: {parent: {column: deployment_id, table: public.deployments}}
  public.deployment_merge_requests: {parent: {column: deployment_id, table: public.deployments}}
  public.deployments: {parent: {column: project_id, table: public.projects}}
  public.description_versions:
    any_of:
      - parent: {column: epic_id, table: public.epics}
      - parent: {column: issue_id, table: public.issues}
      - parent: {column: merge_request_id, table: public.merge_requests}
  public.design_management_designs: {parent: {column: project_id, table: public.projects}}
  public.design_management_designs_versions: {parent: {column: design_id, table: public.design_management_designs}}
  public.design_management_versions: {parent: {column: issue_id, table: public.issues}}
  public.design_user_mentions: {parent: {column: note_id, table: public.notes}}
  public.diff_note_positions: {parent: {column: note_id, table: public.notes}}
  public.dingtalk_tracker_data: {parent: {column: integration_id, table: public.integrations}}
  public.dora_daily_metrics: {parent: {column: environment_id, table: public.environments}}
  public.draft_notes: {parent: {column: merge_request_id, table: public.merge_requests}}
  public.elasticsearch_indexed_namespaces: {parent: {column: namespace_id, table: public.namespaces}}
  public.elasticsearch_indexed_projects: {parent: {column: project_id, table: public.projects}}
  public.environments: {parent: {column: project_id, table: public.projects}}
  public.epic_issues: {parent: {column: epic_id, table: public.epics}}
  public.epic_metrics: {parent: {column: epic_id, table: public.epics}}
  public.epic_user_mentions: {parent: {column: epic_id, table: public.epics}}
  public.epics: {parent: {column: group_id, table: public.namespaces}}
  public.error_tracking_client_keys: {parent: {column: project_id, table: public.projects}}
  public.error_tracking_error_events: {parent: {column: error_id, table: public.error_tracking_errors}}
  public.error_tracking_errors: {parent: {column: project_id, table: public.projects}}
  public.events:
    any_of:
      - parent: {column: group_id, table: public.namespaces}
      - parent: {column: project_id, table: public.projects}
  public.evidences: {parent: {column: release_id, table: public.releases}}
  public.experiment_subjects:
    any_of:
      - parent: {column: namespace_id, table: public.namespaces}
      - parent: {column: project_id, table: public.projects}
  public.external_approval_rules: {parent: {column: project_id, table: public.projects}}
  public.external_approval_rules_protected_branches: {parent: {column: protected_branch_id, table: public.protected_branches}}
  public.external_pull_requests: {parent: {column: project_id, table: public.projects}}
  public.external_status_checks: {parent: {column: project_id, table: public.projects}}
  public.external_status_checks_protected_branches: {parent: {column: protected_branch_id, table: public.protected_branches}}
  public.fork_network_members: {parent: {column: project_id, table: public.projects}}
  public.gitlab_subscription_histories: {parent: {column: namespace_id, table: public.namespaces}}
  public.gitlab_subscriptions: {parent: {column: namespace_id, table: public.namespaces}}
  public.gpg_signatures: {parent: {column: project_id, table: public.projects}}
  public.grafana_integrations: {parent: {column: project_id, table: public.projects}}
  public.group_crm_settings: {parent: {column: group_id, table: public.namespaces}}
  public.group_custom_attributes: {parent: {column: group_id, table: public.namespaces}}
  public.group_deletion_schedules: {parent: {column: group_id, table: public.namespaces}}
  public.group_deploy_keys_groups: {parent: {column: group_id, table: public.namespaces}}
  public.group_deploy_tokens: {parent: {column: group_id, table: public.namespaces}}
  public.group_features: {parent: {column: group_id, table: public.namespaces}}
  public.group_group_links: {parent: {column: shared_group_id, table: public.namespaces}}
  public.group_import_states: {parent: {column: group_id, table: public.namespaces}}
  public.group_merge_request_approval_settings: {parent: {column: group_id, table: public.namespaces}}
  public.group_repository_storage_moves: {parent: {column: group_id, table: public.namespaces}}
  public.group_wiki_repositories: {parent: {column: group_id, table: public.namespaces}}
  public.identities: {parent: {column: saml_provider_id, table: public.saml_providers}}
  public.import_export_uploads:
    any_of:
      - parent: {column: group_id, table: public.namespaces}
      - parent: {column: project_id, table: public.projects}
  public.import_failures:
    any_of:
      - parent: {column: group_id, table: public.namespaces}
      - parent: {column: project_id, table: public.projects}
  public.incident_management_escalation_policies: {parent: {column: project_id, table: public.projects}}
  public.incident_management_escalation_rules: {parent: {column: policy_id, table: public.incident_management_escalation_policies}}
  public.incident_management_issuable_escalation_statuses: {parent: {column: issue_id, table: public.issues}}
  public.incident_management_oncall_participants: {parent: {column: oncall_rotation_id, table: public.incident_management_oncall_rotations}}
  public.incident_management_oncall_rotations: {parent: {column: oncall_schedule_id, table: public.incident_management_oncall_schedules}}
  public.incident_management_oncall_schedules: {parent: {column: project_id, table: public.projects}}
  public.incident_management_oncall_shifts: {parent: {column: rotation_id, table: public.incident_management_oncall_rotations}}
  public.incident_management_pending_alert_escalations: {parent: {column: alert_id, table: public.alert_management_alerts}}
  public.incident_management_pending_issue_escalations: {parent: {column: issue_id, table: public.issues}}
  public.incident_management_timeline_events: {parent: {column: project_id, table: public.projects}}
  public.index_statuses: {parent: {column: project_id, table: public.projects}}
  public.insights: {parent: {column: namespace_id, table: public.namespaces}}
  public.integrations:
    any_of:
      - parent: {column: group_id, table: public.namespaces}
      - parent: {column: project_id, table: public.projects}
  public.internal_ids:
    any_of:
      - parent: {column: namespace_id, table: public.namespaces}
      - parent: {column: project_id, table: public.projects}
  public.ip_restrictions: {parent: {column: group_id, table: public.namespaces}}
  public.issuable_metric_images: {parent: {column: issue_id, table: public.issues}}
  public.issuable_resource_links: {parent: {column: issue_id, table: public.issues}}
  public.issuable_severities: {parent: {column: issue_id, table: public.issues}}
  public.issuable_slas: {parent: {column: issue_id, table: public.issues}}
  public.issue_assignees: {parent: {column: issue_id, table: public.issues}}
  public.issue_customer_relations_contacts: {parent: {column: issue_id, table: public.issues}}
  public.issue_email_participants: {parent: {column: issue_id, table: public.issues}}
  public.issue_emails: {parent: {column: issue_id, table: public.issues}}
  public.issue_links: {parent: {column: source_id, table: public.issues}}
  public.issue_metrics: {parent: {column: issue_id, table: public.issues}}
  public.issue_search_data: {parent: {column: project_id, table: public.projects}}
  public.issue_tracker_data: {parent: {column: integration_id, table: public.integrations}}
  public.issue_user_mentions: {parent: {column: issue_id, table: public.issues}}
  public.issues: {parent: {column: project_id, table: public.projects}}
  public.issues_prometheus_alert_events: {parent: {column: issue_id, table: public.issues}}
  public.issues_self_managed_prometheus_alert_events: {parent: {column: issue_id, table: public.issues}}
  public.iterations_cadences: {parent: {column: group_id, table: public.namespaces}}
  public.jira_connect_subscriptions: {parent: {column: namespace_id, table: public.namespaces}}
  public.jira_imports: {parent: {column: project_id, table: public.projects}}
  public.jira_tracker_data: {parent: {column: integration_id, table: public.integrations}}
  public.label_links: {parent: {column: label_id, table: public.labels}}
  public.label_priorities: {parent: {column: project_id, table: public.projects}}
  public.labels:
    any_of:
      - parent: {column: group_id, table: public.namespaces}
      - parent: {column: project_id, table: public.projects}
  public.ldap_group_links: {parent: {column: group_id, table: public.namespaces}}
  public.lfs_file_locks: {parent: {column: project_id, table: public.projects}}
  public.lfs_objects_projects: {parent: {column: project_id, table: public.projects}}
  public.list_user_preferences: {parent: {column: list_id, table: public.lists}}
  public.lists: {parent: {column: board_id, table: public.boards}}
  public.member_roles: {parent: {column: namespace_id, table: public.namespaces}}
  public.member_tasks: {parent: {column: project_id, table: public.projects}}
  public.members:
    any_of:
      - parent: {column: source_id, table: public.projects}
        when: {source_type: Project}
      - parent: {column: source_id, table: public.namespaces}
        when: {source_type: Namespace}
  public.merge_request_assignees: {parent: {column: merge_request_id, table: public.merge_requests}}
  public.merge_request_blocks: {parent: {column: blocked_merge_request_id, table: public.merge_requests}}
  public.merge_request_cleanup_schedules: {parent: {column: merge_request_id, table: public.merge_requests}}
  public.merge_request_context_commit_diff_files: {parent: {column: merge_request_context_commit_id, table: public.merge_request_context_commits}}
  public.merge_request_context_commits: {parent: {column: merge_request_id, table: public.merge_requests}}
  public.merge_request_diff_commits: {parent: {column: merge_request_diff_id, table: public.merge_request_diffs}}
  public.merge_request_diff_details: {parent: {column: merge_request_diff_id, table: public.merge_request_diffs}}
  public.merge_request_diff_files: {parent: {column: merge_request_diff_id, table: public.merge_request_diffs}}
  public.merge_request_diffs: {parent: {column: merge_request_id, table: public.merge_requests}}
  public.merge_request_metrics: {parent: {column: merge_request_id, table: public.merge_requests}}
  public.merge_request_reviewers: {parent: {column: merge_request_id, table: public.merge_requests}}
  public.merge_request_user_mentions: {parent: {column: merge_request_id, table: public.merge_requests}}
  public.merge_requests: {parent: {column: target_project_id, table: public.projects}}
  public.merge_requests_closing_issues: {parent: {column: merge_request_id, table: public.merge_requests}}
  public.merge_requests_compliance_violations: {parent: {column: merge_request_id, table: public.merge_requests}}
  public.merge_trains: {parent: {column: target_project_id, table: public.projects}}
  public.metrics_dashboard_annotations: {parent: {column: environment_id, table: public.environments}}
  public.metrics_users_starred_dashboards: {parent: {column: project_id, table: public.projects}}
  public.milestone_releases: {parent: {column: release_id, table: public.releases}}
  public.milestones:
    any_of:
      - parent: {column: group_id, table: public.namespaces}
      - parent: {column: project_id, table: public.projects}
  public.ml_candidate_metrics: {parent: {column: candidate_id, table: public.ml_candidates}}
  public.ml_candidate_params: {parent: {column: candidate_id, table: public.ml_candidates}}
  public.ml_candidates: {parent: {column: experiment_id, table: public.ml_experiments}}
  public.ml_experiments: {parent: {column: project_id, table: public.projects}}
  public.namespace_admin_notes: {parent: {column: namespace_id, table: public.namespaces}}
  public.namespace_aggregation_schedules: {parent: {column: namespace_id, table: public.namespaces}}
  public.namespace_bans: {parent: {column: namespace_id, table: public.namespaces}}
  public.namespace_ci_cd_settings: {parent: {column: namespace_id, table: public.namespaces}}
  public.namespace_details: {parent: {column: namespace_id, table: public.namespaces}}
  public.namespace_limits: {parent: {column: namespace_id, table: public.namespaces}}
  public.namespace_package_settings: {parent: {column: namespace_id, table: public.namespaces}}
  public.namespace_root_storage_statistics: {parent: {column: namespace_id, table: public.namespaces}}
  public.namespace_settings: {parent: {column: namespace_id, table: public.namespaces}}
  public.namespace_statistics: {parent: {column: namespace_id, table: public.namespaces}}
  public.namespaces_sync_events: {parent: {column: namespace_id, table: public.namespaces}}
  public.note_diff_files: {parent: {column: diff_note_id, table: public.notes}}
  public.notes:
    any_of:
      - parent: {column: project_id, table: public.projects}
      - parent: {column: noteable_id, table: public.epics}
        when: {noteable_type: Epic}
  public.notification_settings:
    any_of:
      - parent: {column: source_id, table: public.projects}
        when: {source_type: Project}
      - parent: {column: source_id, table: public.namespaces}
        when: {source_type: Namespace}
  public.onboarding_progresses: {parent: {column: namespace_id, table: public.namespaces}}
  public.operations_feature_flag_scopes: {parent: {column: feature_flag_id, table: public.operations_feature_flags}}
  public.operations_feature_flags: {parent: {column: project_id, table: public.projects}}
  public.operations_feature_flags_clients: {parent: {column: project_id, table: public.projects}}
  public.operations_feature_flags_issues: {parent: {column: feature_flag_id, table: public.operations_feature_flags}}
  public.operations_scopes: {parent: {column: strategy_id, table: public.operations_strategies}}
  public.operations_strategies: {parent: {column: feature_flag_id, table: public.operations_feature_flags}}
  public.operations_strategies_user_lists: {parent: {column: strategy_id, table: public.operations_strategies}}
  public.operations_user_lists: {parent: {column: project_id, table: public.projects}}
  public.packages_build_infos: {parent: {column: package_id, table: public.packages_packages}}
  public.packages_cleanup_policies: {parent: {column: project_id, table: public.projects}}
  public.packages_composer_cache_files: {parent: {column: namespace_id, table: public.namespaces}}
  public.packages_composer_metadata: {parent: {column: package_id, table: public.packages_packages}}
  public.packages_conan_file_metadata: {parent: {column: package_file_id, table: public.packages_package_files}}
  public.packages_conan_metadata: {parent: {column: package_id, table: public.packages_packages}}
  public.packages_debian_file_metadata: {parent: {column: package_file_id, table: public.packages_package_files}}
  public.packages_debian_group_architectures: {parent: {column: distribution_id, table: public.packages_debian_group_distributions}}
  public.packages_debian_group_component_files: {parent: {column: component_id, table: public.packages_debian_group_components}}
  public.packages_debian_group_components: {parent: {column: distribution_id, table: public.packages_debian_group_distributions}}
  public.packages_debian_group_distribution_keys: {parent: {column: distribution_id, table: public.packages_debian_group_distributions}}
  public.packages_debian_group_distributions: {parent: {column: group_id, table: public.namespaces}}
  public.packages_debian_project_architectures: {parent: {column: distribution_id, table: public.packages_debian_project_distributions}}
  public.packages_debian_project_component_files: {parent: {column: component_id, table: public.packages_debian_project_components}}
  public.packages_debian_project_components: {parent: {column: distribution_id, table: public.packages_debian_project_distributions}}
  public.packages_debian_project_distribution_keys: {parent: {column: distribution_id, table: public.packages_debian_project_distributions}}
  public.packages_debian_project_distributions: {parent: {column: project_id, table: public.projects}}
  public.packages_debian_publications: {parent: {column: package_id, table: public.packages_packages}}
  public.packages_dependency_links: {parent: {column: package_id, table: public.packages_packages}}
  public.packages_events: {parent: {column: package_id, table: public.packages_packages}}
  public.packages_helm_file_metadata: {parent: {column: package_file_id, table: public.packages_package_files}}
  public.packages_maven_metadata: {parent: {column: package_id, table: public.packages_packages}}
  public.packages_npm_metadata: {parent: {column: package_id, table: public.packages_packages}}
  public.packages_nuget_dependency_link_metadata: {parent: {column: dependency_link_id, table: public.packages_dependency_links}}
  public.packages_nuget_metadata: {parent: {column: package_id, table: public.packages_packages}}
  public.packages_package_file_build_infos: {parent: {column: package_file_id, table: public.packages_package_files}}
  public.packages_package_files: {parent: {column: package_id, table: public.packages_packages}}
  public.packages_packages: {parent: {column: project_id, table: public.projects}}
  public.packages_pypi_metadata: {parent: {column: package_id, table: public.packages_packages}}
  public.packages_rubygems_metadata: {parent: {column: package_id, table: public.packages_packages}}
  public.packages_tags: {parent: {column: package_id, table: public.packages_packages}}
  public.pages_deployment_states: {parent: {column: pages_deployment_id, table: public.pages_deployments}}
  public.pages_deployments: {parent: {column: project_id, table: public.projects}}
  public.pages_domain_acme_orders: {parent: {column: pages_domain_id, table: public.pages_domains}}
  public.pages_domains: {parent: {column: project_id, table: public.projects}}
  public.path_locks: {parent: {column: project_id, table: public.projects}}
  public.product_analytics_events_experimental: {parent: {column: project_id, table: public.projects}}
  public.project_access_tokens: {parent: {column: project_id, table: public.projects}}
  public.project_alerting_settings: {parent: {column: project_id, table: public.projects}}
  public.project_aliases: {parent: {column: project_id, table: public.projects}}
  public.project_authorizations: {parent: {column: project_id, table: public.projects}}
  public.project_auto_devops: {parent: {column: project_id, table: public.projects}}
  public.project_build_artifacts_size_refreshes: {parent: {column: project_id, table: public.projects}}
  public.project_ci_cd_settings: {parent: {column: project_id, table: public.projects}}
  public.project_ci_feature_usages: {parent: {column: project_id, table: public.projects}}
  public.project_compliance_framework_settings: {parent: {column: project_id, table: public.projects}}
  public.project_custom_attributes: {parent: {column: project_id, table: public.projects}}
  public.project_daily_statistics: {parent: {column: project_id, table: public.projects}}
  public.project_deploy_tokens: {parent: {column: project_id, table: public.projects}}
  public.project_error_tracking_settings: {parent: {column: project_id, table: public.projects}}
  public.project_export_jobs: {parent: {column: project_id, table: public.projects}}
  public.project_feature_usages: {parent: {column: project_id, table: public.projects}}
  public.project_features: {parent: {column: project_id, table: public.projects}}
  public.project_group_links: {parent: {column: project_id, table: public.projects}}
  public.project_import_data: {parent: {column: project_id, table: public.projects}}
  public.project_incident_management_settings: {parent: {column: project_id, table: public.projects}}
  public.project_metrics_settings: {parent: {column: project_id, table: public.projects}}
  public.project_mirror_data: {parent: {column: project_id, table: public.projects}}
  public.project_pages_metadata: {parent: {column: project_id, table: public.projects}}
  public.project_relation_export_uploads: {parent: {column: project_relation_export_id, table: public.project_relation_exports}}
  public.project_relation_exports: {parent: {column: project_export_job_id, table: public.project_export_jobs}}
  public.project_repositories: {parent: {column: project_id, table: public.projects}}
  public.project_repository_states: {parent: {column: project_id, table: public.projects}}
  public.project_repository_storage_moves: {parent: {column: project_id, table: public.projects}}
  public.project_security_settings: {parent: {column: project_id, table: public.projects}}
  public.project_settings: {parent: {column: project_id, table: public.projects}}
  public.project_statistics: {parent: {column: project_id, table: public.projects}}
  public.project_topics: {parent: {column: project_id, table: public.projects}}
  public.projects: {parent: {column: namespace_id, table: public.namespaces}}
  public.projects_sync_events: {parent: {column: project_id, table: public.projects}}
  public.prometheus_alert_events: {parent: {column: project_id, table: public.projects}}
  public.prometheus_alerts: {parent: {column: project_id, table: public.projects}}
  public.prometheus_metrics: {parent: {column: project_id, table: public.projects}}
  public.protected_branch_merge_access_levels: {parent: {column: protected_branch_id, table: public.protected_branches}}
  public.protected_branch_push_access_levels: {parent: {column: protected_branch_id, table: public.protected_branches}}
  public.protected_branch_unprotect_access_levels: {parent: {column: protected_branch_id, table: public.protected_branches}}
  public.protected_branches: {parent: {column: project_id, table: public.projects}}
  public.protected_environment_approval_rules: {parent: {column: protected_environment_id, table: public.protected_environments}}
  public.protected_environment_deploy_access_levels: {parent: {column: protected_environment_id, table: public.protected_environments}}
  public.protected_environments:
    any_of:
      - parent: {column: group_id, table: public.namespaces}
      - parent: {column: project_id, table: public.projects}
  public.protected_tag_create_access_levels: {parent: {column: protected_tag_id, table: public.protected_tags}}
  public.protected_tags: {parent: {column: project_id, table: public.projects}}
  public.push_event_payloads: {parent: {column: event_id, table: public.events}}
  public.push_rules: {parent: {column: project_id, table: public.projects}}
  public.redirect_routes:
    any_of:
      - parent: {column: source_id, table: public.projects}
        when: {source_type: Project}
      - parent: {column: source_id, table: public.namespaces}
        when: {source_type: Namespace}
  public.related_epic_links: {parent: {column: source_id, table: public.epics}}
  public.release_links: {parent: {column: release_id, table: public.releases}}
  public.releases: {parent: {column: project_id, table: public.projects}}
  public.remote_mirrors: {parent: {column: project_id, table: public.projects}}
  public.repository_languages: {parent: {column: project_id, table: public.projects}}
  public.required_code_owners_sections: {parent: {column: protected_branch_id, table: public.protected_branches}}
  public.requirements: {parent: {column: project_id, table: public.projects}}
  public.requirements_management_test_reports: {parent: {column: issue_id, table: public.issues}}
  public.resource_iteration_events:
    any_of:
      - parent: {column: issue_id, table: public.issues}
      - parent: {column: merge_request_id, table: public.merge_requests}
  public.resource_label_events:
    any_of:
      - parent: {column: epic_id, table: public.epics}
      - parent: {column: issue_id, table: public.issues}
      - parent: {column: merge_request_id, table: public.merge_requests}
  public.resource_milestone_events:
    any_of:
      - parent: {column: issue_id, table: public.issues}
      - parent: {column: merge_request_id, table: public.merge_requests}
  public.resource_state_events:
    any_of:
      - parent: {column: epic_id, table: public.epics}
      - parent: {column: issue_id, table: public.issues}
      - parent: {column: merge_request_id, table: public.merge_requests}
  public.resource_weight_events: {parent: {column: issue_id, table: public.issues}}
  public.reviews: {parent: {column: project_id, table: public.projects}}
  public.routes:
    any_of:
      - parent: {column: source_id, table: public.projects}
        when: {source_type: Project}
      - parent: {column: source_id, table: public.namespaces}
        when: {source_type: Namespace}
  public.saml_group_links: {parent: {column: group_id, table: public.namespaces}}
  public.saml_providers: {parent: {column: group_id, table: public.namespaces}}
  public.sbom_occurrences: {parent: {column: project_id, table: public.projects}}
  public.scim_identities: {parent: {column: group_id, table: public.namespaces}}
  public.scim_oauth_access_tokens: {parent: {column: group_id, table: public.namespaces}}
  public.security_findings: {parent: {column: scan_id, table: public.security_scans}}
  public.security_orchestration_policy_configurations: {parent: {column: security_policy_management_project_id, table: public.projects}}
  public.security_orchestration_policy_rule_schedules: {parent: {column: security_orchestration_policy_configuration_id, table: public.security_orchestration_policy_configurations}}
  public.security_scans: {parent: {column: build_id, table: public.ci_builds}}
  public.security_trainings: {parent: {column: project_id, table: public.projects}}
  public.self_managed_prometheus_alert_events: {parent: {column: project_id, table: public.projects}}
  public.sent_notifications:
    any_of:
      - parent: {column: project_id, table: public.projects}
      - parent: {column: noteable_id, table: public.epics}
        when: {noteable_type: Epic}
  public.sentry_issues: {parent: {column: issue_id, table: public.issues}}
  public.serverless_domain_cluster: {parent: {column: pages_domain_id, table: public.pages_domains}}
  public.service_desk_settings: {parent: {column: project_id, table: public.projects}}
  public.slack_integrations: {parent: {column: integration_id, table: public.integrations}}
  public.snippet_repositories: {parent: {column: snippet_id, table: public.snippets}}
  public.snippet_repository_storage_moves: {parent: {column: snippet_id, table: public.snippets}}
  public.snippet_statistics: {parent: {column: snippet_id, table: public.snippets}}
  public.snippet_user_mentions: {parent: {column: snippet_id, table: public.snippets}}
  public.snippets: {parent: {column: project_id, table: public.projects}}
  public.software_license_policies: {parent: {column: project_id, table: public.projects}}
  public.sprints:
    any_of:
      - parent: {column: group_id, table: public.namespaces}
      - parent: {column: project_id, table: public.projects}
  public.ssh_signatures: {parent: {column: project_id, table: public.projects}}
  public.status_check_responses: {parent: {column: merge_request_id, table: public.merge_requests}}
  public.status_page_published_incidents: {parent: {column: issue_id, table: public.issues}}
  public.status_page_settings: {parent: {column: project_id, table: public.projects}}
  public.subscriptions:
    any_of:
      - parent: {column: project_id, table: public.projects}
      - parent: {column: subscribable_id, table: public.epics}
        when: {subscribable_type: Epic}
      - parent: {column: subscribable_id, table: public.labels}
        when: {subscribable_type: Label}
  public.suggestions: {parent: {column: note_id, table: public.notes}}
  public.system_note_metadata: {parent: {column: note_id, table: public.notes}}
  public.taggings: {parent: {column: taggable_id, table: public.ci_builds}, when: {taggable_type: CommitStatus}}
  public.terraform_state_versions: {parent: {column: terraform_state_id, table: public.terraform_states}}
  public.terraform_states: {parent: {column: project_id, table: public.projects}}
  public.timelog_categories: {parent: {column: namespace_id, table: public.namespaces}}
  public.timelogs:
    any_of:
      - parent: {column: issue_id, table: public.issues}
      - parent: {column: merge_request_id, table: public.merge_requests}
  public.todos:
    any_of:
      - parent: {column: project_id, table: public.projects}
      - parent: {column: group_id, table: public.namespaces}
  public.trending_projects: {parent: {column: project_id, table: public.projects}}
  public.upcoming_reconciliations: {parent: {column: namespace_id, table: public.namespaces}}
  public.upload_states: {parent: {column: upload_id, table: public.uploads}}
  public.uploads:
    any_of:
      - parent: {column: model_id, table: public.projects}
        when: {model_type: Project}
      - parent: {column: model_id, table: public.namespaces}
        when: {model_type: Namespace}
      - parent: {column: model_id, table: public.notes}
        when: {model_type: Note}
      - parent: {column: model_id, table: public.import_export_uploads}
        when: {model_type: ImportExportUpload}
  public.user_agent_details:
    any_of:
      - parent: {column: subject_id, table: public.issues}
        when: {subject_type: Issue}
      - parent: {column: subject_id, table: public.snippets}
        when: {subject_type: Snippet}
  public.user_group_callouts: {parent: {column: group_id, table: public.namespaces}}
  public.user_interacted_projects: {parent: {column: project_id, table: public.projects}}
  public.user_namespace_callouts: {parent: {column: namespace_id, table: public.namespaces}}
  public.user_project_callouts: {parent: {column: project_id, table: public.projects}}
  public.users_ops_dashboard_projects: {parent: {column: project_id, table: public.projects}}
  public.users_security_dashboard_projects: {parent: {column: project_id, table: public.projects}}
  public.users_star_projects: {parent: {column: project_id, table: public.projects}}
  public.vulnerabilities: {parent: {column: project_id, table: public.projects}}
  public.vulnerability_exports:
    any_of:
      - parent: {column: group_id, table: public.namespaces}
      - parent: {column: project_id, table: public.projects}
  public.vulnerability_external_issue_links: {parent: {column: vulnerability_id, table: public.vulnerabilities}}
  public.vulnerability_feedback: {parent: {column: project_id, table: public.projects}}
  public.vulnerability_finding_evidences: {parent: {column: vulnerability_occurrence_id, table: public.vulnerability_occurrences}}
  public.vulnerability_finding_links: {parent: {column: vulnerability_occurrence_id, table: public.vulnerability_occurrences}}
  public.vulnerability_finding_signatures: {parent: {column: finding_id, table: public.vulnerability_occurrences}}
  public.vulnerability_findings_remediations: {parent: {column: vulnerability_occurrence_id, table: public.vulnerability_occurrences}}
  public.vulnerability_flags: {parent: {column: vulnerability_occurrence_id, table: public.vulnerability_occurrences}}
  public.vulnerability_historical_statistics: {parent: {column: project_id, table: public.projects}}
  public.vulnerability_identifiers: {parent: {column: project_id, table: public.projects}}
  public.vulnerability_issue_links: {parent: {column: vulnerability_id, table: public.vulnerabilities}}
  public.vulnerability_merge_request_links: {parent: {column: vulnerability_id, table: public.vulnerabilities}}
  public.vulnerability_occurrence_identifiers: {parent: {column: occurrence_id, table: public.vulnerability_occurrences}}
  public.vulnerability_occurrence_pipelines: {parent: {column: occurrence_id, table: public.vulnerability_occurrences}}
  public.vulnerability_occurrences: {parent: {column: project_id, table: public.projects}}
  public.vulnerability_reads: {parent: {column: project_id, table: public.projects}}
  public.vulnerability_remediations: {parent: {column: project_id, table: public.projects}}
  public.vulnerability_scanners: {parent: {column: project_id, table: public.projects}}
  public.vulnerability_state_transitions: {parent: {column: vulnerability_id, table: public.vulnerabilities}}
  public.vulnerability_statistics: {parent: {column: project_id, table: public.projects}}
  public.vulnerability_user_mentions: {parent: {column: vulnerability_id, table: public.vulnerabilities}}
  public.web_hook_logs: {parent: {column: web_hook_id, table: public.web_hooks}}
  public.web_hooks:
    any_of:
      - parent: {column: group_id, table: public.namespaces}
      - parent: {column: project_id, table: public.projects}
      - parent: {column: service_id, table: public.integrations}
  public.wiki_page_meta: {parent: {column: project_id, table: public.projects}}
  public.wiki_page_slugs: {parent: {column: wiki_page_meta_id, table: public.wiki_page_meta}}
  public.work_item_parent_links: {parent: {column: work_item_id, table: public.issues}}
  public.work_item_types: {parent: {column: namespace_id, table: public.namespaces}}
  public.x509_commit_signatures: {parent: {column: project_id, table: public.projects}}
  public.zentao_tracker_data: {parent: {column: integration_id, table: public.integrations}}
  public.zoom_meetings: {parent: {column: project_id, table: public.projects}}

  # Attached to tenants through a join table. A table with a row that several tenants use, such as users, must be global instead.
  public.analytics_cycle_analytics_stage_event_hashes: {kind: shared, unreferenced: stay}
  public.bulk_imports: {kind: shared, unreferenced: stay}
  public.ci_runners: {kind: shared, unreferenced: stay}
  public.clusters: {kind: shared, unreferenced: stay}
  public.clusters_applications_knative: {kind: shared, unreferenced: stay}
  public.deploy_tokens: {kind: shared, unreferenced: stay}
  public.experiments: {kind: shared, unreferenced: stay}
  public.fork_networks: {kind: shared, unreferenced: stay}
  public.gpg_key_subkeys: {kind: shared, unreferenced: stay}
  public.gpg_keys: {kind: shared, unreferenced: stay}
  public.group_deploy_keys: {kind: shared, unreferenced: stay}
  public.jira_connect_installations: {kind: shared, unreferenced: stay}
  public.keys: {kind: shared, unreferenced: stay}
  public.lfs_objects: {kind: shared, unreferenced: stay}
  public.merge_request_diff_commit_users: {kind: shared, unreferenced: stay}
  public.oauth_applications: {kind: shared, unreferenced: stay}
  public.packages_dependencies: {kind: shared, unreferenced: stay}
  public.personal_access_tokens: {kind: shared, unreferenced: stay}
  public.pool_repositories: {kind: shared, unreferenced: stay}
  public.programming_languages: {kind: shared, unreferenced: stay}
  public.sbom_component_versions: {kind: shared, unreferenced: stay}
  public.sbom_components: {kind: shared, unreferenced: stay}
  public.sbom_sources: {kind: shared, unreferenced: stay}
  public.software_licenses: {kind: shared, unreferenced: stay}
  public.tags: {kind: shared, unreferenced: stay}
  public.topics: {kind: shared, unreferenced: stay}
  public.users: {kind: shared, unreferenced: stay}
  public.x509_certificates: {kind: shared, unreferenced: stay}
  public.x509_issuers: {kind: shared, unreferenced: stay}

  # The same on every cell.
  public.application_setting_terms: reference
  public.plan_limits: reference
  public.plans: reference
  public.security_training_providers: reference
  public.shards: reference

  # Details of shared rows. A move is refused if its shared rows have any: give those tables a parent rule, or make them global.
  public.bulk_import_configurations: local
  public.ci_runner_versions: local
  public.cluster_platforms_kubernetes: local
  public.cluster_providers_aws: local
  public.cluster_providers_gcp: local
  public.clusters_applications_cert_managers: local
  public.clusters_applications_cilium: local
  public.clusters_applications_crossplane: local
  public.clusters_applications_helm: local
  public.clusters_applications_ingress: local
  public.clusters_applications_jupyter: local
  public.clusters_applications_prometheus: local
  public.clusters_applications_runners: local
  public.clusters_integration_prometheus: local
  public.lfs_object_states: local

  # Settings and bookkeeping of the instance, and the personal data of users.
  public.abuse_reports: local
  public.analytics_usage_trends_measurements: local
  public.appearances: local
  public.application_settings: local
  public.ar_internal_metadata: local
  public.atlassian_identities: local
  public.authentication_events: local
  public.aws_roles: local
  public.background_migration_jobs: local
  public.banned_users: local
  public.batched_background_migration_job_transition_logs: local
  public.batched_background_migration_jobs: local
  public.batched_background_migrations: local
  public.broadcast_messages: local
  public.ci_deleted_objects: local
  public.ci_instance_variables: local
  public.ci_platform_metrics: local
  public.content_blocked_states: local
  public.conversational_development_index_metrics: local
  public.detached_partitions: local
  public.elastic_index_settings: local
  public.elastic_reindexing_slices: local
  public.elastic_reindexing_subtasks: local
  public.elastic_reindexing_tasks: local
  public.emails: local
  public.experiment_users: local
  public.feature_gates: local
  public.features: local
  public.geo_cache_invalidation_events: local
  public.geo_container_repository_updated_events: local
  public.geo_event_log: local
  public.geo_events: local
  public.geo_hashed_storage_attachments_events: local
  public.geo_hashed_storage_migrated_events: local
  public.geo_node_namespace_links: local
  public.geo_node_statuses: local
  public.geo_nodes: local
  public.geo_repositories_changed_events: local
  public.geo_repository_created_events: local
  public.geo_repository_deleted_events: local
  public.geo_repository_renamed_events: local
  public.geo_repository_updated_events: local
  public.geo_reset_checksum_events: local
  public.historical_data: local
  public.in_product_marketing_emails: local
  public.licenses: local
  public.loose_foreign_keys_deleted_records: local
  public.oauth_access_grants: local
  public.oauth_access_tokens: local
  public.oauth_openid_requests: local
  public.postgres_async_indexes: local
  public.postgres_reindex_actions: local
  public.postgres_reindex_queued_actions: local
  public.raw_usage_data: local
  public.saved_replies: local
  public.schema_migrations: local
  public.smartcard_identities: local
  public.spam_logs: local
  public.term_agreements: local
  public.token_with_ivs: local
  public.u2f_registrations: local
  public.user_callouts: local
  public.user_canonical_emails: local
  public.user_credit_card_validations: local
  public.user_custom_attributes: local
  public.user_details: local
  public.user_follow_users: local
  public.user_highest_roles: local
  public.user_permission_export_uploads: local
  public.user_preferences: local
  public.user_statuses: local
  public.user_synced_attributes_metadata: local
  public.users_statistics: local
  public.verification_codes: local
  public.webauthn_registrations: local
