# The image that you have built from the repository's Dockerfile, with its tag. Required.
image: ""

# The names of secrets in the release's namespace. docs/kubernetes.md shows how to create them.
secrets:
  # Keys: operator, read, router, mover and backup.
  tokens: cellshift-tokens
  # Keys of both: ca.crt, tls.crt and tls.key. The first names every controller's host.
  controllerTLS: cellshift-controller-tls
  clientTLS: cellshift-client-tls
  # Key: users.
  users: cellshift-users
  # Keys: tls.crt and tls.key. If it is set, the routers' clients must use TLS.
  routerTLS: ""

controller:
  # Do not change it after the installation: members are added and removed with `cellshift member`.
  replicas: 3
  storage: 8Gi
  storageClass: ""
  extraArguments: []
  resources: {}

mover:
  replicas: 2
  # The disk space in which a mover sorts large tables.
  spillSize: 64Gi
  extraArguments: []
  resources: {}

router:
  replicas: 3
  # How long a stopping router lets its clients keep their connections.
  drainSeconds: 30
  extraArguments: []
  resources: {}
