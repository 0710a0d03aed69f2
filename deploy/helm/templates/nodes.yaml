{{- $labels := include "driftwood.labels" (list . "node") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  # No node is ready until it has reached the others.
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: driftwood, port: 7400}
    - {name: http, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- $labels | nindent 4 }}
spec:
  # Not maxUnavailable, which leaves out a zone that has no pod just now, and would then let a second zone go.
  minAvailable: {{ sub (mul (len .Values.zones) .Values.nodesPerZone) 1 }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- range $zone := .Values.zones }}
{{- $labels := printf "%s\ndriftwood.io/zone: %q" $labels $zone }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $zone }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}
  replicas: {{ $.Values.nodesPerZone }}
  # Nodes that were removed by mistake come back with their data.
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Retain, whenScaled: Retain}
  # After a full stop, each node waits for the others.
  podManagementPolicy: Parallel
  # A rolling update ignores the budget, and would restart every zone at once. deploy/upgrade restarts them in turn.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "driftwood.pod" $ | nindent 6 }}
      nodeSelector:
        {{ $.Values.zoneLabel }}: {{ quote $zone }}
      terminationGracePeriodSeconds: 30
      containers:
        - name: node
          {{- include "driftwood.container" $ | nindent 10 }}
          command: [driftwood, node]
          args:
            - {{ printf "--cluster=%s" $.Values.cluster | quote }}
            - --seeds={{ include "driftwood.seeds" $ }}
            - --listen=0.0.0.0:7400
            - --advertise=$(POD){{ include "driftwood.suffix" $ }}
            - --http=0.0.0.0:7401
            - --zone={{ $zone }}
            - --host=$(MACHINE)
            # Not the volume's root, which may hold lost+found.
            - --data=/var/lib/driftwood/node
            - --credentials=/etc/driftwood/node
            - --anchors={{ if $.Values.anchors }}/run/anchors{{ else }}/dev/shm{{ end }}
            {{- range $name, $value := $.Values.settings }}
            - {{ printf "--%s=%s" $name (kindIs "string" $value | ternary $value (toJson $value)) | quote }}
            {{- end }}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          ports:
            - {name: driftwood, containerPort: 7400}
            - {name: http, containerPort: 7401}
          resources:
            requests: {cpu: {{ quote $.Values.cpu }}, memory: {{ quote $.Values.memory }}}
            limits: {memory: {{ quote $.Values.memory }}}
          # Never /health: a restart cures nothing that it reports, and it may fail on many nodes at once.
          startupProbe: {httpGet: {path: /live, port: 7401}, periodSeconds: 2, timeoutSeconds: 2, failureThreshold: 900}
          livenessProbe: {httpGet: {path: /live, port: 7401}, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6}
          readinessProbe:
            httpGet: {path: /ready, port: 7401}
            # The next node may stop once this one is ready, and a program's DNS may still give this one's old address.
            initialDelaySeconds: {{ add $.Values.dnsCacheSeconds 5 }}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          volumeMounts:
            - {name: data, mountPath: /var/lib/driftwood}
            - {name: credentials, mountPath: /etc/driftwood/node, readOnly: true}
            - {name: tmp, mountPath: /tmp}
            {{- if $.Values.anchors }}
            - {name: anchors, mountPath: /run/anchors}
            {{- end }}
      volumes:
        - {name: credentials, secret: {secretName: {{ $.Release.Name }}-node, defaultMode: 288}}
        - {name: tmp, emptyDir: {}}
        {{- with $.Values.anchors }}
        - {name: anchors, hostPath: {path: {{ quote . }}, type: Directory}}
        {{- end }}
  volumeClaimTemplates:
    - apiVersion: v1
      kind: PersistentVolumeClaim
      metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $.Values.storage.size }}}
{{- end }}
