{{- range list "controller" "mover" "router" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ . }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "cellshift.labels" (list $ .) | nindent 6 }}
{{- end }}
