data_dir: /var/lib/cellgate
public_names: [wallet.example.com]
sites:
  - name: a
    controller: 10.0.1.1
    stores: [10.0.1.2, 10.0.1.3]
    gateways:
      - host: 10.0.1.4
        count: 4
      - 10.0.1.5
  - name: b
    controller: 10.0.2.1
    stores: [10.0.2.2, 10.0.2.3]
    gateways: [10.0.2.4]
  - name: c
    controller: 10.0.3.1
    stores: [10.0.3.2, 10.0.3.3]
    gateways: [10.0.3.4]
  - name: d
    controller: 10.0.4.1
    stores: [10.0.4.2, 10.0.4.3]
    gateways: [10.0.4.4]
  - name: e
    controller: e1.example.com
    stores: [{host: e1.example.com, count: 2}]
    gateways: [e1.example.com]
