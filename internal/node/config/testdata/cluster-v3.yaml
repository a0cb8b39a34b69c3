# Written by `cellgate init`. Change the file of sites and run it again.
version: 3
id: hqjhkn4a6aq76xwp
revision: 3
key_dir: .
plain_http: false
wallet_token_sha256:
  - c7366741c19b2e8d5b29d59b839d65e89d521ee383da9638cc51a96d5f842e87
admin_token_sha256:
  - cb07142d552f691683767c9096225ee32b274b6924fdd123ab1b248618e64c98
tokens:
  - name: reports
    scopes: [read]
    sha256:
      - 7024657f00e14491e32c49a270d2e90a85bd9a877c6cac693a7f0d7ce659e1d0
sites: [a, b, c, d, e]
nodes:
  - name: a-controller
    role: controller
    site: a
    id: 1
    address: 127.0.1.1:7000
    http: 127.0.1.1:7050
    metrics: 127.0.1.1:12000
    data_dir: /var/lib/cellgate/a-controller
  - name: a-store-1
    role: store
    site: a
    id: 10
    address: 127.0.1.2:7100
    metrics: 127.0.1.2:12000
    data_dir: /var/lib/cellgate/a-store-1
  - name: a-store-2
    role: store
    site: a
    id: 11
    address: 127.0.1.3:7100
    metrics: 127.0.1.3:12000
    data_dir: /var/lib/cellgate/a-store-2
  - name: a-gateway-1
    role: gateway
    site: a
    http: 127.0.1.4:8000
    metrics: 127.0.1.4:12000
    count: 4
  - name: a-gateway-2
    role: gateway
    site: a
    http: 127.0.1.5:8000
    metrics: 127.0.1.5:12000
  - name: b-controller
    role: controller
    site: b
    id: 2
    address: 127.0.2.1:7000
    http: 127.0.2.1:7050
    metrics: 127.0.2.1:12000
    data_dir: /var/lib/cellgate/b-controller
  - name: b-store-1
    role: store
    site: b
    id: 12
    address: 127.0.2.2:7100
    metrics: 127.0.2.2:12000
    data_dir: /var/lib/cellgate/b-store-1
  - name: b-store-2
    role: store
    site: b
    id: 13
    address: 127.0.2.3:7100
    metrics: 127.0.2.3:12000
    data_dir: /var/lib/cellgate/b-store-2
  - name: b-gateway-1
    role: gateway
    site: b
    http: 127.0.2.4:8000
    metrics: 127.0.2.4:12000
  - name: c-controller
    role: controller
    site: c
    id: 3
    address: 127.0.3.1:7000
    http: 127.0.3.1:7050
    metrics: 127.0.3.1:12000
    data_dir: /var/lib/cellgate/c-controller
  - name: c-store-1
    role: store
    site: c
    id: 14
    address: 127.0.3.2:7100
    metrics: 127.0.3.2:12000
    data_dir: /var/lib/cellgate/c-store-1
  - name: c-store-2
    role: store
    site: c
    id: 15
    address: 127.0.3.3:7100
    metrics: 127.0.3.3:12000
    data_dir: /var/lib/cellgate/c-store-2
  - name: c-gateway-1
    role: gateway
    site: c
    http: 127.0.3.4:8000
    metrics: 127.0.3.4:12000
  - name: d-controller
    role: controller
    site: d
    id: 4
    address: 127.0.4.1:7000
    http: 127.0.4.1:7050
    metrics: 127.0.4.1:12000
    data_dir: /var/lib/cellgate/d-controller
  - name: d-store-1
    role: store
    site: d
    id: 16
    address: 127.0.4.2:7100
    metrics: 127.0.4.2:12000
    data_dir: /var/lib/cellgate/d-store-1
  - name: d-store-2
    role: store
    site: d
    id: 17
    address: 127.0.4.3:7100
    metrics: 127.0.4.3:12000
    data_dir: /var/lib/cellgate/d-store-2
  - name: d-gateway-1
    role: gateway
    site: d
    http: 127.0.4.4:8000
    metrics: 127.0.4.4:12000
  - name: e-controller
    role: controller
    site: e
    id: 5
    address: 127.0.5.1:7000
    http: 127.0.5.1:7050
    metrics: 127.0.5.1:12000
    data_dir: /var/lib/cellgate/e-controller
  - name: e-store-1
    role: store
    site: e
    id: 18
    address: 127.0.5.1:7100
    metrics: 127.0.5.1:12001
    data_dir: /var/lib/cellgate/e-store-1
  - name: e-store-2
    role: store
    site: e
    id: 19
    address: 127.0.5.1:7101
    metrics: 127.0.5.1:12002
    data_dir: /var/lib/cellgate/e-store-2
  - name: e-gateway-1
    role: gateway
    site: e
    http: 127.0.5.1:8000
    metrics: 127.0.5.1:12003
revoked:
  - role: controller
    name: b-controller
    before_generation: 1
history: [4rtq6x25ln, qc5tnnfohu, qjoog3ohhg]
ca_sha256:
  - 34f30154bbe1bab6c1707c9f6151fee2cdf6922f576ecfe9a77f93351ae1ace0
withdrawn_sha256:
  - 864e7b286f99b253e88b7939e3f7e0b09fa1264d5eedc6577aad0b47a0e62fd9
signature: MEYCIQDV0VGaE3SOBWLRL8/EnSXNJGlHjrqNEUY52r6tIkD2pAIhAITZ/qkfguKOVVpOeTpwgumRHhSpl51mjmVng6YuuUM7
ports: {controller: 7000, admin: 7050, store: 7100, gateway: 8000, metrics: 12000, router: 7500}
complete: true