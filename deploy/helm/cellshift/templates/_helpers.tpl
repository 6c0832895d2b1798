{{/* The labels of a role. The argument is (list $ ROLE). */}}
{{- define "cellshift.labels" -}}
app.kubernetes.io/name: cellshift
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* Each controller in a format that takes its name and its host, separated by commas. The argument is (list $ FORMAT). */}}
{{- define "cellshift.controllers" -}}
{{- $root := first . }}{{ $format := last . }}{{ $items := list }}
{{- range until (int $root.Values.controller.replicas) }}
{{- $name := printf "%s-controller-%d" $root.Release.Name . }}
{{- $items = append $items (printf $format $name (printf "%s.%s-controller.%s.svc" $name $root.Release.Name $root.Release.Namespace)) }}
{{- end }}
{{- join "," $items }}
{{- end }}

{{/* The fields that every pod has. The argument is (list $ ROLE). */}}
{{- define "cellshift.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext: {runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
topologySpreadConstraints:
  {{- range list "kubernetes.io/hostname" "topology.kubernetes.io/zone" }}
  - maxSkew: 1
    topologyKey: {{ . }}
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "cellshift.labels" $ | nindent 8 }}
  {{- end }}
{{- end }}

{{/* The fields that every container has, ending with env, which the caller can extend. The argument is (list $ ROLE). */}}
{{- define "cellshift.container" -}}
{{- $root := first . }}{{ $role := last . }}{{ $isController := eq $role "controller" -}}
name: {{ $role }}
image: {{ required "set image to one that is built from the Dockerfile" $root.Values.image | quote }}
resources: {{ toJson (get $root.Values $role).resources }}
securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
livenessProbe: {httpGet: {path: /healthz, port: http, scheme: {{ ternary "HTTPS" "HTTP" $isController }}}, failureThreshold: 6, timeoutSeconds: 5}
readinessProbe: {httpGet: {path: /readyz, port: http, scheme: {{ ternary "HTTPS" "HTTP" $isController }}}, periodSeconds: 2}
env:
  - {name: CELLSHIFT_TLS_CA, value: /etc/cellshift/tls/ca.crt}
  - {name: CELLSHIFT_TLS_CERT, value: /etc/cellshift/tls/tls.crt}
  - {name: CELLSHIFT_TLS_KEY, value: /etc/cellshift/tls/tls.key}
  - {name: CELLSHIFT_TOKEN, valueFrom: {secretKeyRef: {name: {{ $root.Values.secrets.tokens }}, key: {{ ternary "operator" $role $isController }}}}}
  {{- if not $isController }}
  - {name: CELLSHIFT_ENDPOINTS, value: {{ include "cellshift.controllers" (list $root "https://%[2]s:7400") | quote }}}
  {{- end }}
{{- end }}
