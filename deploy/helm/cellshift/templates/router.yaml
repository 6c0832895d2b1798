{{- $role := list . "router" }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-router
  labels: {{- include "cellshift.labels" $role | nindent 4 }}
spec:
  replicas: {{ .Values.router.replicas }}
  strategy: {rollingUpdate: {maxUnavailable: 0, maxSurge: 1}}
  selector:
    matchLabels: {{- include "cellshift.labels" $role | nindent 6 }}
  template:
    metadata:
      labels: {{- include "cellshift.labels" $role | nindent 8 }}
    spec:
      {{- include "cellshift.pod" $role | nindent 6 }}
      terminationGracePeriodSeconds: {{ add .Values.router.drainSeconds 20 }}
      containers:
        - args:
            - router
            - --listen=0.0.0.0:6432
            - --metrics-listen=0.0.0.0:7430
            - --users-file=/etc/cellshift/users/users
            - --drain-timeout={{ .Values.router.drainSeconds }}s
            {{- if .Values.secrets.routerTLS }}
            - --tls-cert=/etc/cellshift/router-tls/tls.crt
            - --tls-key=/etc/cellshift/router-tls/tls.key
            {{- end }}
            {{- range .Values.router.extraArguments }}
            - {{ quote . }}
            {{- end }}
          ports: [{name: postgresql, containerPort: 6432}, {name: http, containerPort: 7430}]
          # The service stops sending new connections before SIGTERM.
          lifecycle: {preStop: {exec: {command: [sleep, "5"]}}}
          volumeMounts:
            - {name: tls, mountPath: /etc/cellshift/tls, readOnly: true}
            - {name: users, mountPath: /etc/cellshift/users, readOnly: true}
            {{- if .Values.secrets.routerTLS }}
            - {name: router-tls, mountPath: /etc/cellshift/router-tls, readOnly: true}
            {{- end }}
          {{- include "cellshift.container" $role | nindent 10 }}
      volumes:
        - {name: tls, secret: {secretName: {{ .Values.secrets.clientTLS }}, defaultMode: 0440}}
        - {name: users, secret: {secretName: {{ .Values.secrets.users }}, defaultMode: 0440}}
        {{- with .Values.secrets.routerTLS }}
        - {name: router-tls, secret: {secretName: {{ . }}, defaultMode: 0440}}
        {{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-router
  labels: {{- include "cellshift.labels" $role | nindent 4 }}
spec:
  selector: {{- include "cellshift.labels" $role | nindent 4 }}
  ports: [{name: postgresql, port: 6432}]
