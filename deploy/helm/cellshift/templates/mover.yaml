{{- $role := list . "mover" }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-mover
  labels: {{- include "cellshift.labels" $role | nindent 4 }}
spec:
  replicas: {{ .Values.mover.replicas }}
  strategy: {rollingUpdate: {maxUnavailable: 0, maxSurge: 1}}
  selector:
    matchLabels: {{- include "cellshift.labels" $role | nindent 6 }}
  template:
    metadata:
      labels: {{- include "cellshift.labels" $role | nindent 8 }}
    spec:
      {{- include "cellshift.pod" $role | nindent 6 }}
      containers:
        - args:
            - mover
            - --listen=0.0.0.0:7420
            - --spill-directory=/var/tmp
            - --spill-limit={{ .Values.mover.spillSize }}
            {{- range .Values.mover.extraArguments }}
            - {{ quote . }}
            {{- end }}
          ports: [{name: http, containerPort: 7420}]
          volumeMounts:
            - {name: tls, mountPath: /etc/cellshift/tls, readOnly: true}
            - {name: spill, mountPath: /var/tmp}
          {{- include "cellshift.container" $role | nindent 10 }}
            - {name: XDG_CACHE_HOME, value: /var/tmp}
      volumes:
        - {name: tls, secret: {secretName: {{ .Values.secrets.clientTLS }}, defaultMode: 0440}}
        - {name: spill, emptyDir: {}}
