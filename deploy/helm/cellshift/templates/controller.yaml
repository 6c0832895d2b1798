{{- $role := list . "controller" }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-controller
  labels: {{- include "cellshift.labels" $role | nindent 4 }}
spec:
  clusterIP: None
  # The controllers must find each other before any is ready.
  publishNotReadyAddresses: true
  selector: {{- include "cellshift.labels" $role | nindent 4 }}
  ports: [{name: http, port: 7400}, {name: peer, port: 7401}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-controller
  labels: {{- include "cellshift.labels" $role | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-controller
  replicas: {{ .Values.controller.replicas }}
  # The first start needs every peer.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "cellshift.labels" $role | nindent 6 }}
  template:
    metadata:
      labels: {{- include "cellshift.labels" $role | nindent 8 }}
    spec:
      {{- include "cellshift.pod" $role | nindent 6 }}
      containers:
        - args:
            - controller
            - --name=$(POD_NAME)
            - --data-dir=/var/lib/cellshift/authority
            - --listen=0.0.0.0:7400
            - --peer-listen=0.0.0.0:7401
            - --peers={{ include "cellshift.controllers" (list . "%s=https://%s:7401") }}
            - --peer-hosts={{ include "cellshift.controllers" (list . "%[2]s") }}
            {{- range .Values.controller.extraArguments }}
            - {{ quote . }}
            {{- end }}
          ports: [{name: http, containerPort: 7400}, {name: peer, containerPort: 7401}]
          volumeMounts:
            - {name: data, mountPath: /var/lib/cellshift}
            - {name: tls, mountPath: /etc/cellshift/tls, readOnly: true}
            - {name: temporary, mountPath: /tmp}
          {{- include "cellshift.container" $role | nindent 10 }}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            {{- range $name, $key := dict "READ_TOKEN" "read" "ROUTER_TOKEN" "router" "MOVER_TOKEN" "mover" "BACKUP_KEY" "backup" }}
            - {name: CELLSHIFT_{{ $name }}, valueFrom: {secretKeyRef: {name: {{ $.Values.secrets.tokens }}, key: {{ $key }}}}}
            {{- end }}
      volumes:
        - {name: tls, secret: {secretName: {{ .Values.secrets.controllerTLS }}, defaultMode: 0440}}
        - {name: temporary, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ .Values.controller.storage }}}}
        {{- with .Values.controller.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
