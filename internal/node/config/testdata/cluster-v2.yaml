# Written by `cellgate init`. Change the file of sites and run it again.
version: 2
id: qxygqa7gxgughksf
revision: 2
key_dir: .
plain_http: false
wallet_token_sha256:
  - e103bd38d1c12fdd2d1370051cb5cb576c548d021f4d464c332b61b2173fd49c
  - d64250ed7c7a2ce16929d641506a5acc95a7ff2e64f464c21d4da28a149b6ed4
admin_token_sha256:
  - 30b25ebe0484ce6537246b0f22275336d549791f3b3a5ce9fe25a99a6318ce9b
tokens:
  - name: reports
    scopes: [read]
    sha256:
      - cac8fb123ac672902998b296bc3f33b8d2b55a958c9f611940a3c2da7eeaaebf
  - name: checkout
    scopes: [pay, read]
    sha256:
      - 486c7ae3952eada13df5d7a6e74b739f367c556354a9a0e8d35e082113e519b6
  - name: top-ups
    scopes: [create-money]
    sha256:
      - dd1de6923d39c6e8b9646b1c7a0acabadade217dfb6b6bb42890d4a90fe56b95
sites: [a, b, c, d, e]
nodes:
  - name: a-controller
    role: controller
    site: a
    id: 1
    address: 10.0.1.1:7000
    http: 10.0.1.1:7050
    metrics: 10.0.1.1:12000
    data_dir: /var/lib/cellgate/a-controller
  - name: a-store-1
    role: store
    site: a
    id: 10
    address: 10.0.1.2:7100
    metrics: 10.0.1.2:12000
    data_dir: /var/lib/cellgate/a-store-1
  - name: a-store-2
    role: store
    site: a
    id: 11
    address: 10.0.1.3:7100
    metrics: 10.0.1.3:12000
    data_dir: /var/lib/cellgate/a-store-2
  - name: a-gateway-1
    role: gateway
    site: a
    http: 10.0.1.4:8000
    metrics: 10.0.1.4:12000
    count: 4
  - name: a-gateway-2
    role: gateway
    site: a
    http: 10.0.1.5:8000
    metrics: 10.0.1.5:12000
  - name: b-controller
    role: controller
    site: b
    id: 2
    address: 10.0.2.1:7000
    http: 10.0.2.1:7050
    metrics: 10.0.2.1:12000
    data_dir: /var/lib/cellgate/b-controller
  - name: b-store-1
    role: store
    site: b
    id: 12
    address: 10.0.2.2:7100
    metrics: 10.0.2.2:12000
    data_dir: /var/lib/cellgate/b-store-1
  - name: b-store-2
    role: store
    site: b
    id: 13
    address: 10.0.2.3:7100
    metrics: 10.0.2.3:12000
    data_dir: /var/lib/cellgate/b-store-2
  - name: b-router-1
    role: router
    site: b
    id: 524288
    address: 10.0.2.6:7500
    metrics: 10.0.2.6:12000
  - name: b-router-2
    role: router
    site: b
    id: 524289
    address: 10.0.2.7:7500
    metrics: 10.0.2.7:12000
  - name: b-host-router-1
    role: router
    site: b
    id: 524290
    address: 10.0.2.4:7500
    metrics: 10.0.2.4:12000
    host_router: true
  - name: b-gateway-1
    role: gateway
    site: b
    http: 10.0.2.4:8000
    metrics: 10.0.2.4:12001
    count: 2
    router: b-host-router-1
  - name: c-controller
    role: controller
    site: c
    id: 3
    address: 10.0.3.1:7000
    http: 10.0.3.1:7050
    metrics: 10.0.3.1:12000
    data_dir: /var/lib/cellgate/c-controller
  - name: c-store-2
    role: store
    site: c
    id: 15
    address: 10.0.3.3:7100
    metrics: 10.0.3.3:12000
    data_dir: /var/lib/cellgate/c-store-2
  - name: c-gateway-1
    role: gateway
    site: c
    http: 10.0.3.4:8000
    metrics: 10.0.3.4:12000
  - name: d-controller
    role: controller
    site: d
    id: 4
    address: 10.0.4.1:7000
    http: 10.0.4.1:7050
    metrics: 10.0.4.1:12000
    data_dir: /var/lib/cellgate/d-controller
  - name: d-store-1
    role: store
    site: d
    id: 16
    address: 10.0.4.2:7100
    metrics: 10.0.4.2:12000
    data_dir: /var/lib/cellgate/d-store-1
  - name: d-store-2
    role: store
    site: d
    id: 17
    address: 10.0.4.3:7100
    metrics: 10.0.4.3:12000
    data_dir: /var/lib/cellgate/d-store-2
  - name: d-gateway-1
    role: gateway
    site: d
    http: 10.0.4.4:8000
    metrics: 10.0.4.4:12000
  - name: e-controller
    role: controller
    site: e
    id: 5
    address: e1.example.com:7000
    http: e1.example.com:7050
    metrics: e1.example.com:12000
    data_dir: /var/lib/cellgate/e-controller
  - name: e-store-1
    role: store
    site: e
    id: 18
    address: e1.example.com:7100
    metrics: e1.example.com:12001
    data_dir: /var/lib/cellgate/e-store-1
  - name: e-store-2
    role: store
    site: e
    id: 19
    address: e1.example.com:7101
    metrics: e1.example.com:12002
    data_dir: /var/lib/cellgate/e-store-2
  - name: e-gateway-1
    role: gateway
    site: e
    http: e1.example.com:8000
    metrics: e1.example.com:12003
retired:
  - name: c-store-1
    id: 14
    site: c
    address: 10.0.3.2:7100
revoked:
  - role: controller
    name: b-controller
    before_generation: 1
ports: {controller: 7000, admin: 7050, store: 7100, gateway: 8000, metrics: 12000, router: 7500}
complete: true