# In a namespace labelled tollgate.dev/enforce=true, only the controller can make a Job run. See docs/kubernetes.md.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: tollgate-jobs}
spec:
  failurePolicy: Fail
  matchConstraints:
    resourceRules:
      - {apiGroups: [batch], apiVersions: [v1], resources: [jobs], operations: [CREATE, UPDATE]}
  matchConditions:
    - name: not-the-controller
      expression: request.userInfo.username != 'system:serviceaccount:tollgate:tollgate-controller'
  variables:
    - name: new
      expression: oldObject == null
    - name: managed
      expression: object.metadata.?labels[?'tollgate.dev/managed'].orValue('') == 'true'
    - name: admitted
      expression: "!variables.new && 'tollgate.dev/lease' in oldObject.metadata.?finalizers.orValue([])"
  validations:
    - expression: "!variables.new || (object.spec.suspend && variables.managed)"
      message: 'A Job in this namespace needs spec.suspend: true and the label tollgate.dev/managed: "true".'
    - expression: variables.new || object.spec.suspend || !oldObject.spec.suspend
      message: Only Tollgate resumes a Job in this namespace. kubectl describe shows what it waits for.
    - expression: >-
        variables.new || object.metadata.?annotations[?'tollgate.dev/state'].orValue('')
        == oldObject.metadata.?annotations[?'tollgate.dev/state'].orValue('')
      message: The annotation tollgate.dev/state belongs to Tollgate's controller.
    - expression: >-
        !variables.admitted || (
          variables.managed && 'tollgate.dev/lease' in object.metadata.?finalizers.orValue([])
          && object.spec.suspend == oldObject.spec.suspend
          && object.spec.parallelism <= oldObject.spec.parallelism
          && object.spec.?activeDeadlineSeconds.orValue(0) == oldObject.spec.?activeDeadlineSeconds.orValue(0)
          && object.spec.?podReplacementPolicy.orValue('') == oldObject.spec.?podReplacementPolicy.orValue(''))
      message: >-
        An admitted Job cannot raise its parallelism, or change its suspend, activeDeadlineSeconds, podReplacementPolicy,
        or Tollgate's label or finalizer. To stop it, delete it.
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: tollgate-jobs}
spec:
  policyName: tollgate-jobs
  validationActions: [Deny]
  matchResources:
    namespaceSelector:
      matchLabels: {tollgate.dev/enforce: "true"}
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: tollgate-pods}
spec:
  failurePolicy: Fail
  matchConstraints:
    objectSelector:
      matchExpressions:
        - {key: tollgate.dev/job-uid, operator: Exists}
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods, pods/resize], operations: [UPDATE]}
  matchConditions:
    - name: not-the-controller
      expression: request.userInfo.username != 'system:serviceaccount:tollgate:tollgate-controller'
  validations:
    - expression: request.?subResource.orValue('') != 'resize'
      message: The pods of an admitted Job cannot be resized.
    - expression: >-
        object.spec.?schedulingGates.orValue([]).exists(gate, gate.name == 'tollgate.dev/admitted')
        || !oldObject.spec.?schedulingGates.orValue([]).exists(gate, gate.name == 'tollgate.dev/admitted')
      message: Only Tollgate's controller removes the gate tollgate.dev/admitted.
    - expression: >-
        oldObject.metadata.?labels.orValue({}).all(key,
          object.metadata.?labels[?key] == oldObject.metadata.?labels[?key])
      message: The pods of an admitted Job keep their labels, by which they are found and stopped.
    # An orphan would have no deadline. The garbage collector tries again, and succeeds once the pod has been deleted.
    - expression: >-
        has(oldObject.metadata.deletionTimestamp) || oldObject.?status.?phase.orValue('') in ['Succeeded', 'Failed']
        || oldObject.metadata.?ownerReferences.orValue([]).all(owner,
          object.metadata.?ownerReferences.orValue([]).exists(kept, kept.uid == owner.uid))
      message: The pods of an admitted Job keep their owner until they are stopped.
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: tollgate-pods}
spec:
  policyName: tollgate-pods
  validationActions: [Deny]
  matchResources:
    namespaceSelector:
      matchLabels: {tollgate.dev/enforce: "true"}
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: tollgate-deletions}
spec:
  failurePolicy: Fail
  matchConstraints:
    objectSelector:
      matchExpressions:
        - {key: tollgate.dev/job-uid, operator: Exists}
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [DELETE]}
  matchConditions:
    - name: runs
      expression: >-
        oldObject.spec.?nodeName.orValue('') != '' && !(oldObject.?status.?phase.orValue('') in ['Succeeded', 'Failed'])
  variables:
    - name: own
      expression: oldObject.spec.?terminationGracePeriodSeconds.orValue(30)
    - name: asked
      expression: "has(request.options.gracePeriodSeconds) ? int(request.options.gracePeriodSeconds) : variables.own"
  validations:
    - expression: variables.asked <= variables.own || variables.asked <= 1
      message: A pod of an admitted Job gets no longer to stop than its terminationGracePeriodSeconds, which its lease allows for.
    # Whoever may report that a pod has ended, as kubelets and administrators may, can also remove it.
    - expression: >-
        variables.asked != 0 || variables.own == 0
        || authorizer.group('').resource('pods').subresource('status').namespace(request.namespace).check('patch').allowed()
      message: A forced deletion would free the pod's room while it still runs. Use --grace-period=1.
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: tollgate-deletions}
spec:
  policyName: tollgate-deletions
  validationActions: [Deny]
  matchResources:
    namespaceSelector:
      matchLabels: {tollgate.dev/enforce: "true"}
---
# An eviction deletes its pod past the policy above. It does not show the pod, so this covers every pod of the namespace.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: tollgate-evictions}
spec:
  failurePolicy: Fail
  matchConstraints:
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods/eviction], operations: [CREATE]}
  validations:
    # Whoever drains nodes may name a pod's own grace, which can be 0.
    - expression: >-
        object.?deleteOptions.?gracePeriodSeconds.orValue(1) != 0
        || authorizer.group('').resource('nodes').check('update').allowed()
        || authorizer.group('').resource('nodes').check('patch').allowed()
      message: A forced eviction would free the pod's room while it still runs. Use --grace-period=1.
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: tollgate-evictions}
spec:
  policyName: tollgate-evictions
  validationActions: [Deny]
  matchResources:
    namespaceSelector:
      matchLabels: {tollgate.dev/enforce: "true"}
---
# RBAC cannot grant a right by label or by field, so this narrows the controller's rights to pods, in every namespace.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: tollgate-controller}
spec:
  failurePolicy: Fail
  matchConstraints:
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [UPDATE, DELETE]}
  matchConditions:
    - name: the-controller
      expression: request.userInfo.username == 'system:serviceaccount:tollgate:tollgate-controller'
  validations:
    - expression: "'tollgate.dev/job-uid' in oldObject.metadata.?labels.orValue({})"
      message: The controller may change or delete only the pods of admitted Jobs.
    - expression: >-
        request.operation == 'DELETE'
        || object.spec.containers == oldObject.spec.containers
        && object.spec.?initContainers == oldObject.spec.?initContainers
      message: The controller may not change what a pod runs.
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: tollgate-controller}
spec:
  policyName: tollgate-controller
  validationActions: [Deny]
