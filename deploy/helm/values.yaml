# Required. A name that no other cluster of yours has ever had. Pods' addresses are reused, and only this tells clusters apart.
cluster: ""

image:
  # Required. Where you pushed the image of deploy/Containerfile.
  repository: ""
  # By default the chart's version.
  tag: ""
  pullSecrets: []

# Required. Three or more values of the machines' label `zoneLabel`. The first node in each of the first five is a seed.
zones: []
zoneLabel: topology.kubernetes.io/zone
nodesPerZone: 1
tolerations: []

# For each node. It divides the limit on memory by itself. A limit on CPU would stall its event loops, so there is none.
cpu: 2
memory: 8Gi

# For each node: three times its memory. Neither can be changed by an upgrade. By default the class is the cluster's own.
storage:
  size: 24Gi
  className: ""

# The volume at /backups in the pod RELEASE-admin-backups, which outlasts the release. With a size of "" there is neither.
# By default the class is the nodes'.
backups:
  size: 24Gi
  className: ""

# A tmpfs of each machine's, by which a node notices that its volume is a snapshot. With "" there is no hostPath, and it can't.
anchors: /dev/shm

# Further settings of the nodes, such as `loops: 1`. See docs/reference/settings.md.
settings: {}

clusterDomain: cluster.local
# The longest that any program's DNS may give a pod's old address. A new pod is not ready until that has passed.
dnsCacheSeconds: 30
