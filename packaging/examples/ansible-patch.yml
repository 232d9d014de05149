# Patches and reboots storage nodes in waves, each gated on a drain and on ok-to-stop.
#
#   VOLDRAIN_CONFIG=client.toml ansible-playbook -i inventory ansible-patch.yml
#
# Inventory names must be the voldrain node names. voldrain runs on the control machine, so the nodes
# need no admin credentials. A failure ends the play and leaves the wave retired, rebooted or not; run it
# again to patch that wave first, and then every other node.
- name: Find the wave that an earlier run left retired
  hosts: voldrain_nodes
  any_errors_fatal: true
  gather_facts: false
  tasks:
    - name: Name the label
      ansible.builtin.set_fact:
        drain_label: ansible-patch

    - name: List the nodes that have the label
      ansible.builtin.command:
        argv: [voldrain, get, nodes, --label, "{{ drain_label }}", --output, json]
      delegate_to: localhost
      run_once: true
      changed_when: false
      check_mode: false
      register: labelled_nodes

    - name: Group the nodes by the label
      ansible.builtin.group_by:
        key: "{{ 'voldrain_interrupted' if inventory_hostname in labelled_nodes.stdout | from_json | map(attribute='name') else 'voldrain_pending' }}"
      changed_when: false

- name: Patch the storage nodes
  # A group lists its hosts in the order in which their tasks finished, so the inventory's order is restored.
  hosts: >-
    {{ groups.voldrain_nodes | select('in', groups.voldrain_interrupted | default([])) | list
       + groups.voldrain_nodes | select('in', groups.voldrain_pending | default([])) | list }}
  serial: "{{ wave_size | default(10) }}"
  any_errors_fatal: true
  gather_facts: false
  tasks:
    - name: Drain and retire the wave
      ansible.builtin.command:
        argv: "{{ ['voldrain', 'drain', '--label', drain_label, '--retire', '--timeout', '30m', '--'] + ansible_play_batch }}"
      delegate_to: localhost
      run_once: true

    - name: Upgrade the packages
      tags: [upgrade]
      become: true
      ansible.builtin.apt:
        update_cache: true
        upgrade: safe

    # Another node may have failed since the drain, or a certificate may keep a node from rejoining.
    - name: Check that the wave can stop
      ansible.builtin.command:
        argv: "{{ ['voldrain', 'ok-to-stop', '--'] + ansible_play_batch }}"
      delegate_to: localhost
      run_once: true
      changed_when: false

    - name: Reboot
      tags: [reboot]
      become: true
      ansible.builtin.reboot:

    # The label keeps the nodes retired across the reboot, so they catch up only from here on.
    - name: Uncordon the wave and wait for its catch-up
      ansible.builtin.command:
        argv: "{{ ['voldrain', 'uncordon', '--label', drain_label, '--wait', '--timeout', '2h', '--'] + ansible_play_batch }}"
      delegate_to: localhost
      run_once: true
