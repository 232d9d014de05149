# voldrain apply -f volumes.yaml
volumes:
  - name: db-1
    size: 1GiB
    hosts: [nqn.2014-08.org.example:host-1]
  - name: queue-1
    size: 64MiB
    replicas: 2
